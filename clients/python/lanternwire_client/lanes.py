"""Which cascade takes a lane's packets (docs/spec/phones.md)."""

import struct
from dataclasses import dataclass
from math import ceil

from .codec import U8, U16, U32, U64, Invalid, digest, encode
from .documents import Directory
from .packet import GROUPS
from .placards import Bulletins

RIDE_ROUNDS = 2
LANES = 61_440


@dataclass(frozen=True)
class Group:
    """A sixth of a lane."""

    lane: U16
    index: U8

    @staticmethod
    def of(number: int) -> "Group":
        return Group(number % LANES, number // LANES % GROUPS)

    @staticmethod
    def of_slot(directory: Directory, number: int) -> list["Group"]:
        """The groups of a slot's packets, which go through different cascades."""
        first, lanes = Group.of(number), directory.params.lanes
        is_usual = lanes % 3 == 0 and LANES % lanes == 0
        every, third = (LANES, LANES // 3) if is_usual else (lanes, (lanes + 1) // 3)
        by_place = {_place(directory, first): first}
        for nth in (1, 2):
            group = Group((first.lane + nth * third) % every, first.index)
            by_place.setdefault(_place(directory, group), group)
        return list(by_place.values())


@dataclass(frozen=True)
class Ride:
    rounds: U8
    draw: U32


def _ring(directory: Directory, round: int) -> list[int]:
    """The cascades, from lane 0's on."""
    prefix, numbers = directory.seed + encode(0, U64), range(len(directory.cascades))
    ring = sorted(numbers, key=lambda number: digest("cascade-ring", prefix, encode(number, U16)))
    turn = sum(divmod(round, directory.params.slot_rounds)) % len(ring)
    return ring[turn:] + ring[:turn]


def _place(directory: Directory, group: Group) -> int:
    count, lanes = len(directory.cascades), directory.params.lanes
    index = group.index if lanes > count else 0
    return (group.lane % lanes * GROUPS + index) * count // (lanes * GROUPS)


def cascades_of(directory: Directory, group: Group, round: int) -> tuple[int, int]:
    """The group's own cascade, and its understudy."""
    count, lanes = len(directory.cascades), directory.params.lanes
    draw = int.from_bytes(digest("understudy", directory.seed, encode(round, U64))[:2], "little")
    own = group.lane % lanes % ceil(lanes / 3) % ceil(lanes / count)
    step = 1 + (draw + own) % max(count // 3 - 1, 1)
    ring, place = _ring(directory, round), _place(directory, group)
    return ring[place], ring[(place + step) % count]


def route(directory: Directory, group: Group, round: int, news: Bulletins | None) -> int:
    """The first of those two that the bulletins don't list, or else its own."""
    both = cascades_of(directory, group, round)
    return min(both, key=lambda one: bool(news and news.lists(directory.epoch, round, one)))


def way(
    directory: Directory, group: Group, round: int, ride: Ride | None, news: Bulletins | None
) -> int:
    """The same for a slot's first try, and for a ride the cascade that it has drawn."""
    if not ride:
        return route(directory, group, round, news)
    epoch, cascades = directory.epoch, range(len(directory.cascades))
    closed = {one for one in cascades if news and news.lists(epoch, round, one)}
    troubled = {one for one in cascades if news and news.warns_of(epoch, round, one)}
    if (cascade := ride_cascade(directory, group, round, ride, closed, troubled)) is None:
        raise Invalid("that directory has no cascade for a ride")
    return cascade


def ride_rounds(directory: Directory) -> int:
    """In how many rounds after its own a slot may ride."""
    count = len(directory.cascades)
    most = 1 if directory.params.lanes < count else RIDE_ROUNDS
    return min(most, directory.params.slot_rounds - 1) if count > 1 else 0


def ride_cascade(
    directory: Directory, group: Group, round: int, ride: Ride, closed: set[int], troubled: set[int]
) -> int | None:
    """The cascade that takes a ride in this round, given what the bulletins say."""
    if ride.rounds > ride_rounds(directory):
        return None
    ring, own = _ring(directory, round), cascades_of(directory, group, round - ride.rounds)[0]
    used = min(directory.params.lanes, len(ring))
    others = [one for nth in range(used) if (one := ring[nth * len(ring) // used]) != own]
    harm = {one: 2 if one in closed else int(one in troubled) for one in others}
    worst = sorted(others, key=lambda one: -harm[one])
    avoided = worst[: (len(others) + 1) // 3] if used == len(ring) else []
    numbers = struct.unpack("<16H", digest("ride", encode(ride.draw, U32)))
    picks = [others[number % len(others)] for number in numbers if others]
    return min(picks, key=lambda one: harm[one] if one in avoided else 0, default=None)

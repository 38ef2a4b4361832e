"""Which cascade takes a lane's packets (docs/spec/phones.md)."""

import struct
from dataclasses import dataclass

from .codec import U8, U16, U32, U64, Invalid, digest, encode
from .documents import Directory
from .packet import GROUPS
from .placards import Bulletins

RIDE_ROUNDS = 2


@dataclass(frozen=True)
class Group:
    """A sixth of a lane."""

    lane: U16
    index: U8

    @staticmethod
    def of(drawn: int, lanes: int) -> "Group":
        return Group(drawn % lanes, drawn // lanes % GROUPS)


@dataclass(frozen=True)
class Ride:
    rounds: U8
    draw: U32


def _turn(directory: Directory, round: int) -> int:
    return sum(divmod(round, directory.params.slot_rounds))


def _shuffle(directory: Directory, label: str, salt: int) -> list[int]:
    prefix, numbers = directory.seed + encode(salt, U64), range(len(directory.cascades))
    return sorted(numbers, key=lambda number: digest(label, prefix, encode(number, U16)))


def _by_lanes(directory: Directory, round: int) -> tuple[list[int], list[int]]:
    """The cascades that are avoided for having a lane more, and the others that have any."""
    count, lanes = len(directory.cascades), directory.params.lanes
    ring, turn = _shuffle(directory, "cascade-ring", 0), _turn(directory, round)
    used = [ring[(turn + at) % count] for at in range(min(count, lanes))]
    heavy = lanes % count if count < lanes and 4 * (lanes % count) <= 3 * count else 0
    return used[:heavy], used[heavy:]


def cascade_order(directory: Directory, group: Group, round: int) -> list[int]:
    """The lane's own cascade, and then those that the group takes if that is closed."""
    count = len(directory.cascades)
    ring = _shuffle(directory, "cascade-ring", 0)
    steps = _shuffle(directory, "cascade-steps", round)
    steps.sort(key=lambda step: 0 if step == 0 else 2 if step in (1, count - 1) else 1)
    turning = count - 3 if count > 4 else count - 1
    first = 1 + group.index * turning // GROUPS
    steps[1 : 1 + turning] = steps[first : 1 + turning] + steps[1:first]
    start = group.lane + _turn(directory, round)
    return [ring[(start + step) % count] for step in steps]


def route(directory: Directory, group: Group, round: int, news: Bulletins | None) -> int:
    """The first cascade in the group's order that the bulletins don't list, or else its own."""
    if news and (parts := news.parts(directory.epoch, round)):
        # The groups that would have shared a batch stay together.
        together = GROUPS // parts
        first = Group(group.lane, group.index // together * together)
        order = cascade_order(directory, first, round)
        heavy = _by_lanes(directory, round)[0]
        light = [cascade for cascade in order[1:-2] if cascade not in heavy]
        for cascade in order[:1] + light[:1] + order:
            if not news.lists(directory.epoch, round, cascade):
                return cascade
    return cascade_order(directory, group, round)[0]


def way(
    directory: Directory, group: Group, round: int, ride: Ride | None, news: Bulletins | None
) -> int:
    """The same for a slot's first try, and for a ride the cascade that it has drawn."""
    if not ride:
        return route(directory, group, round, news)
    epoch, cascades = directory.epoch, range(len(directory.cascades))
    closed = {one for one in cascades if news and news.lists(epoch, round, one)}
    troubled = {one for one in cascades if news and news.warns_of(epoch, round, one)}
    if (cascade := ride_cascade(directory, group.lane, round, ride, closed, troubled)) is None:
        raise Invalid("that directory has no cascade for a ride")
    return cascade


def ride_rounds(directory: Directory) -> int:
    """In how many rounds after its own a slot may ride."""
    most = RIDE_ROUNDS if len(directory.cascades) > 1 else 0
    return min(most, directory.params.lanes, directory.params.slot_rounds - 1)


def ride_cascade(
    directory: Directory, lane: int, round: int, ride: Ride, closed: set[int], troubled: set[int]
) -> int | None:
    """The cascade that takes a ride in this round, given what the bulletins say."""
    own = cascade_order(directory, Group(lane, 0), round - ride.rounds)[0]
    others = [cascade for some in _by_lanes(directory, round) for cascade in some if cascade != own]
    avoided = [one for one in others if one in troubled - closed][: (len(others) + 1) // 3]
    numbers = struct.unpack("<16H", digest("ride", encode(ride.draw, U32)))
    picks = [others[number % len(others)] for number in numbers if others]
    return min(picks, key=lambda one: (one in closed, one in avoided), default=None)

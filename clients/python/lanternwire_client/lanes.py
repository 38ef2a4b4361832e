"""Which relays are a lane's doors, and which cascade takes its packets (docs/spec/doors.md)."""

from dataclasses import dataclass

from .codec import U8, U16, U64, digest, encode, require
from .documents import Directory, Relay, Unplaced
from .packet import GROUPS
from .placards import Bulletins

FEWEST_DOORS, RIDE_ROUNDS = 5, 2

Door = Relay | Unplaced


@dataclass(frozen=True)
class Group:
    """All that a door is told of a phone."""

    lane: U16
    index: U8

    @staticmethod
    def of(drawn: int, lanes: int) -> "Group":
        return Group(drawn % lanes, drawn // lanes % GROUPS)


def doors_of(directory: Directory, lane: int) -> list[Door]:
    ring = sorted(directory.relays, key=lambda one: digest("door", directory.term_seed, one.id))
    first, end = (each * len(ring) // directory.params.lanes for each in (lane, lane + 1))
    count = max(end - first, min(FEWEST_DOORS, len(ring)))
    return [ring[at % len(ring)] for at in range(first, first + count)]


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
        for cascade in order[:1] + light + order:
            if not news.lists(directory.epoch, round, cascade):
                return cascade
    return cascade_order(directory, group, round)[0]


def way(directory: Directory, group: Group, round: int, ride: int, news: Bulletins | None) -> int:
    """The same for a slot's first try, and for a ride the first of its order that isn't listed."""
    if not ride:
        return route(directory, group, round, news)
    order = ride_order(directory, group, round, ride)
    require(order, "that directory has no cascade for a ride")
    return min(order, key=lambda one: bool(news and news.lists(directory.epoch, round, one)))


def ride_rounds(directory: Directory) -> int:
    """In how many rounds after its own a slot may ride."""
    count, params = len(directory.cascades), directory.params
    most = 0 if count < 2 else 1 if count > params.lanes else RIDE_ROUNDS
    return min(most, params.slot_rounds - 1)


def ride_order(directory: Directory, group: Group, round: int, ride: int) -> list[int]:
    """The cascades that a ride in this round may take, `ride` rounds after its slot."""
    if ride > ride_rounds(directory):
        return []
    heavy, light = _by_lanes(directory, round - ride + 1)
    own, way = cascade_order(directory, group, round - ride)[0], group.lane * GROUPS + group.index
    order = [some[(way + at) % len(some)] for some in (light, heavy) for at in range(len(some))]
    return [cascade for cascade in order if cascade != own]

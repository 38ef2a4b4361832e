"""Which relays are a lane's doors, and which cascade takes its packets (docs/spec/doors.md)."""

from dataclasses import dataclass

from .codec import U8, U16, U64, digest, encode
from .documents import Directory, Relay, Unplaced
from .packet import GROUPS
from .placards import Bulletins

FEWEST_DOORS = 5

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


def cascade_order(directory: Directory, group: Group, round: int) -> list[int]:
    """The lane's own cascade, and then those that the group takes if that is closed."""
    count = len(directory.cascades)

    def shuffle(label: str, salt: int) -> list[int]:
        prefix = directory.seed + encode(salt, U64)
        return sorted(range(count), key=lambda number: digest(label, prefix, encode(number, U16)))

    ring, steps = shuffle("cascade-ring", 0), shuffle("cascade-steps", round)
    steps.sort(key=lambda step: 0 if step == 0 else 2 if step in (1, count - 1) else 1)
    turning = count - 3 if count > 4 else count - 1
    first = 1 + group.index * turning // GROUPS
    steps[1 : 1 + turning] = steps[first : 1 + turning] + steps[1:first]
    start = group.lane + sum(divmod(round, directory.params.slot_rounds))
    return [ring[(start + step) % count] for step in steps]


def route(directory: Directory, group: Group, round: int, news: Bulletins | None) -> int:
    """The first cascade in the group's order that the bulletins don't list, or else its own."""
    if news and (parts := news.parts(directory.epoch, round)):
        # The groups that would have shared a batch stay together.
        together = GROUPS // parts
        first = Group(group.lane, group.index // together * together)
        for cascade in cascade_order(directory, first, round):
            if not news.lists(directory.epoch, round, cascade):
                return cascade
    return cascade_order(directory, group, round)[0]

"""How many phones change their home when repairs take relays off the ring. See ../stable-homes.md."""

import random
from collections import Counter
from statistics import mean

LANES, PHONES, LOST = 60, 60, [3, 5, 4, 1, 1, 2, 4, 30]


def ranges(ring):
    starts = [lane * len(ring) // LANES for lane in range(LANES)]
    return [[ring[(first + at) % len(ring)] for at in range(5)] for first in starts]


def choices(ring):
    doors, turn = [[] for _ in range(LANES)], 0
    while lanes := [lane for lane in range(LANES) if len(doors[lane]) < 5]:
        relay, turn = ring[turn % len(ring)], turn + 1
        if lanes := [lane for lane in lanes if relay not in doors[lane]]:
            doors[min(lanes, key=lambda lane: hash(f"{relay} {lane}"))].append(relay)
    return doors


def sixteen(ring):
    doors, turn = [[] for _ in range(LANES)], 0
    while any(len(lane) < 5 for lane in doors):
        relay, turn = ring[turn % len(ring)], turn + 1
        wanted = [hash(f"{relay} {choice}") for choice in range(16)]
        lanes = (doors[at % LANES] for at in [*wanted, *range(wanted[-1], wanted[-1] + LANES)])
        next((lane for lane in lanes if len(lane) < 5 and relay not in lane), []).append(relay)
    return doors


def by_index(number, doors, last):
    return doors[number % 5]


def by_hash(number, doors, last):
    return min(doors, key=lambda door: hash(f"{door} {number}"))


def remembered(number, doors, last):
    return last if last in doors else random.choice(doors)


for deal in (ranges, choices, sixteen):
    for home in (by_index, by_hash, remembered):
        moved, most = [[] for _ in LOST], []
        for _ in range(4):
            ring, homes = [random.getrandbits(64) for _ in range(300)], {}
            for step, lost in enumerate([0, *LOST]):
                for gone in random.sample(ring, lost):
                    ring.remove(gone)
                doors, before = deal(ring), homes
                phones = [(lane, number) for lane in range(LANES) for number in range(PHONES)]
                homes = {it: home(it[1], doors[it[0]], before.get(it)) for it in phones}
                if step:
                    moved[step - 1].append(mean(homes[it] != before[it] for it in phones))
            most.append(max(Counter(homes.values()).values()) * 5 / PHONES)
        print(deal.__name__, home.__name__, [f"{mean(it):.0%}" for it in moved], f"{mean(most):.1f}")

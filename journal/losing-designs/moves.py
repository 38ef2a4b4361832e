"""The share of a round's first tries that find no room, by how many light cascades a mover prefers.

See ../the-tail.md. It takes about a minute.
"""

import random

LANES, TRIALS, SIZES = 60, 300, (33, 36, 38, 40, 43, 46, 50)


def overflow(count, closed, parts, room, preferred):
    dead = set(random.sample(range(count), round(count * closed)))
    heavy = LANES % count if 4 * (LANES % count) <= 3 * count else 0
    steps, load = random.sample(range(2, count - 1), count - 3), [0.0] * count
    for lane in range(LANES):
        for part in range(parts):
            first = part * len(steps) // parts
            others = [(lane + step) % count for step in steps[first:] + steps[:first] + [1, -1]]
            light = [one for one in others[:-2] if one >= heavy]
            order = [lane % count] + light[:preferred] + others
            load[next(one for one in order if one not in dead)] += 1 / parts
    return sum(max(0, lanes - room) for lanes in load) / LANES


print("parts room closed   none    one    all")
for parts, room in (3, 2.66), (3, 4), (1, 3), (1, 4):
    for closed in 0.05, 0.15, 0.3, 0.46:
        print(f"{parts:5} {room:4} {closed:6}", end="")
        for preferred in 0, 1, LANES:
            shares = [overflow(count, closed, parts, room, preferred) for count in SIZES * TRIALS]
            print(f"{sum(shares) / len(shares):7.2%}", end="")
        print()

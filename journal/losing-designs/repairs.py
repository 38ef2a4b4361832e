"""Wholly hostile cascades, against chance, under each way of repairing. See ../repairs.md.

A third of 300 relays are hostile. Before each repair the enemy takes away relays of its own, or
stops honest ones, in the cascades where it is strongest. They stay away for the term.
"""

import random
from collections.abc import Callable
from math import prod
from multiprocessing import Pool

RELAYS, HOSTILE, TERMS, REPAIRS = 300, 100, 8000, 6
CHANCE = prod((HOSTILE - n) / (RELAYS - n) for n in range(5))

Rows = list[list[int]]
Design = Callable[[Rows, Rows, list[int], set[int]], Rows]


def hostile(row: list[int]) -> int:
    return sum(relay < HOSTILE for relay in row)


def deal(relays: list[int]) -> Rows:
    relays = random.sample(relays, len(relays))
    return [relays[at : at + 5] for at in range(0, len(relays) - 4, 5)]


def in_place(whole: Rows, broken: Rows, spares: list[int], refilled: set[int]) -> Rows:
    broken = sorted(random.sample(broken, len(broken)), key=len)
    while broken and (len(broken[0]) < 3 or sum(5 - len(row) for row in broken) > len(spares)):
        spares += broken.pop(0)
    random.shuffle(spares)
    return whole + [row + [spares.pop() for _ in range(5 - len(row))] for row in broken]


def refill_once(whole: Rows, broken: Rows, spares: list[int], refilled: set[int]) -> Rows:
    spares += [relay for row in broken if refilled & {*row} for relay in row]
    rows = in_place([], [row for row in broken if not refilled & {*row}], spares, refilled)
    refilled.update(relay for row in rows for relay in row)
    return whole + rows


def pooled(others: int) -> Design:
    def repair(whole: Rows, broken: Rows, spares: list[int], refilled: set[int]) -> Rows:
        random.shuffle(whole)
        taken = others * len(broken)
        return whole[taken:] + deal(sum(whole[:taken] + broken, spares))

    return repair


def spread(whole: Rows, broken: Rows, spares: list[int], refilled: set[int]) -> Rows:
    new, hosts = deal(sum(broken, spares)), random.sample(whole, len(whole))
    moved = [0] * len(hosts)
    for at in range(4):
        for row in new:
            host = moved.index(min(moved))
            if moved[host] + 2 <= 5 - at:
                row[at], hosts[host][at] = hosts[host][at], row[at]
                moved[host] += 1
    return hosts + new


def run(name: str, own: int, stops: int, least: int, thrifty: bool) -> float:
    """It spends `own` relays, and `stops` honest ones in cascades with `least` hostile or more.

    If `thrifty`, it spends nothing while it holds a whole cascade.
    """
    random.seed(1)
    design, wholly, cascades = DESIGNS[name], 0, 0
    for _ in range(TERMS):
        rows, away, refilled = deal(list(range(RELAYS))), set[int](), set[int]()
        own_left, stops_left = own, stops
        for _ in range(REPAIRS):
            before = len(away)
            targets = sorted((row for row in rows if hostile(row) < 5), key=hostile, reverse=True)
            for row in [] if thrifty and len(targets) < len(rows) else targets:
                if stops_left and hostile(row) >= least:
                    away.add(max(row))
                    stops_left -= 1
                elif own_left and hostile(row) == 3:
                    away.add(min(row))
                    own_left -= 1
            if len(away) > before:
                whole = [row for row in rows if not away & {*row}]
                broken = [[*{*row} - away] for row in rows if away & {*row}]
                spares = [*{*range(RELAYS)} - away - {relay for row in rows for relay in row}]
                rows = design(whole, broken, spares, refilled)
            wholly += sum(hostile(row) == 5 for row in rows)
            cascades += len(rows)
    return wholly / cascades / CHANCE


DESIGNS = {
    "in place": in_place,
    "in place, once": refill_once,
    "pooled": pooled(0),
    "pooled with 4": pooled(4),
    "spread": spread,
}
ENEMIES = [(8, 0, 5), (8, 99, 4), (0, 10, 3), (0, 30, 3)]

if __name__ == "__main__":
    for name in DESIGNS:
        runs = [(name, *enemy, thrifty) for enemy in ENEMIES for thrifty in (False, True)]
        with Pool(3) as pool:
            gains = pool.starmap(run, runs)
        print(f"{name:16}", *(f"{max(gains[at : at + 2]):6.2f}" for at in range(0, len(runs), 2)))

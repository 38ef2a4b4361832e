"""Designs of repairs against enemies that break cascades until they hold a whole one.

100 of 300 relays are hostile. Every three rounds the enemy may break cascades, and a repair spreads
their relays. The figures are wholly hostile cascades against chance, averaged over a term's rounds.

dozen     stops an honest relay wherever it has three or four, for 30 repairs that take no time
shrewd    stops up to twelve, but spares its cascades of four, which gain most from a guest
lapses    takes its own relays away, three times each at most
disputes  rests one of its own with an honest one
steady    takes eight of its own away for the rest of the term, which it can about keep up

It stops when it holds a whole cascade, or with MORE in the environment, that many more.
Usage: fishing.py [TERMS [PART OF A DESIGN'S NAME]]
"""

import os
import random
import sys
from dataclasses import dataclass
from math import prod
from multiprocessing import Pool

RELAYS, HOSTILE, ROUNDS, STEP = 300, 100, 900, 3
CHANCE = prod((HOSTILE - n) / (RELAYS - n) for n in range(5))
ENOUGH = 1 + int(os.environ.get("MORE", 0))
Row = list[int]


@dataclass(frozen=True)
class Design:
    stays: str = "any"  # which of a new cascade's first five isn't traded away
    ration: int = RELAYS * ROUNDS  # cascades rebuilt in a stint, for damage that rested nobody
    period: int = ROUNDS  # the rounds of a stint
    deals: bool = False  # it begins with a new draw once a third have changed, and not with a reset


DESIGNS = {
    "any relay stays": Design(),
    "none stays": Design(stays="none"),
    "an outsider stays, if dealt one": Design(stays="dealt"),
    "an outsider stays, or none": Design(stays="dealt or none"),
    "outsiders are shared out, and stay": Design(stays="outsiders"),
    "arrivals are shared out, and stay": Design(stays="arrivals"),
    "any; 30 unpaid": Design(ration=30),
    "any; 10 unpaid": Design(ration=10),
    "arrivals; deal 100": Design(stays="arrivals", period=100, deals=True),
    "arrivals; reset 300": Design(stays="arrivals", period=300),
    "arrivals; reset 100 (shipped)": Design(stays="arrivals", period=100),
    "arrivals; reset 30": Design(stays="arrivals", period=30),
    "arrivals; reset 100; 10 unpaid": Design(stays="arrivals", period=100, ration=10),
}

# Each with the cascades that it breaks for one repair, and the hostile relays that those hold.
ENEMIES: dict[str, list[tuple[int, tuple[int, ...]]]] = {
    "dozen": [(RELAYS, (4, 3))],
    "shrewd": [(12, (3,)), (4, (3, 2))],
    "lapses": [(4, (3,)), (4, (3, 2))],
    "steady": [(4, (3, 2)), (8, (3, 2))],
    "disputes": [(4, (3,)), (4, (3, 2)), (12, (3,))],
}


def held(row: Row) -> int:
    return sum(relay < HOSTILE for relay in row)


def deal(free: list[int], most: int) -> list[Row]:
    random.shuffle(free)
    return [[free.pop() for _ in range(5)] for _ in range(min(most, len(free) // 5))]


def spread(design: Design, new: list[Row], hosts: list[Row], anchors: set[int]) -> None:
    """An outsider is a free relay that was in no broken cascade: a spare, or an arrival."""
    if design.stays in ("outsiders", "arrivals"):
        relays = sorted((one for row in new for one in row), key=lambda one: one in anchors)
        for index, row in enumerate(new):
            row[:] = relays[index :: len(new)]
    turn = 0
    for row in new:
        if design.stays.startswith("dealt"):
            row.sort(key=lambda one: one in anchors)
        leaves = design.stays == "none" or design.stays.endswith("none") and row[4] not in anchors
        for at in range(4 + leaves if hosts else 0):
            host, seat = hosts[turn % len(hosts)], (at + turn // len(hosts)) % 5
            row[at], host[seat], turn = host[seat], row[at], turn + 1
        random.shuffle(row)


def term(design: Design, enemy: str, most: int, holding: tuple[int, ...]) -> float:
    free, away = list(range(RELAYS)), list[int]()
    rows, lapses, unpaid, total, now = deal(free, RELAYS), [3] * HOSTILE, 0, 0.0, 0
    drawn, repairs, stint = {frozenset(row) for row in rows}, 0, 0
    ration = min(8, design.ration) if enemy == "steady" else design.ration
    while now < ROUNDS:
        if now // design.period > stint:
            stint = now // design.period
            changed = sum(frozenset(row) not in drawn for row in rows)
            if changed > (len(rows) / 3 if design.deals else 0):
                free, away = free + away + [relay for row in rows for relay in row], []
                rows = [list(row) for row in drawn if not design.deals and row <= set(free)]
                free = list(set(free).difference(*rows))
                for row in rows:
                    random.shuffle(row)
                new = deal(free, RELAYS)
                spread(design, new, random.sample(rows, len(rows)), set())
                rows += new
                unpaid, repairs = unpaid * (enemy == "steady"), 0
        counts = [held(row) for row in rows]
        whole = counts.count(5)
        wanted = [row for count in holding for row, has in zip(rows, counts) if has == count]
        if enemy == "lapses":
            wanted = [row for row in wanted if any(r < HOSTILE and lapses[r] for r in row)]
        is_over = whole >= ENOUGH or enemy == "dozen" and repairs == 30
        broken = [] if is_over else wanted[: min(most, ration - unpaid)]
        until = (now // design.period + 1) * design.period
        if broken:
            until = now if enemy == "dozen" else min(now + STEP, until)
        total, now = total + whole / len(rows) * (until - now), until
        if not broken:
            continue
        free, away, back, repairs = free + away, [], set(away), repairs + 1
        for row in broken:
            rows.remove(row)
            own, honest = max((r for r in row if r < HOSTILE), key=lambda r: lapses[r]), max(row)
            takes = {"disputes": [own, honest], "lapses": [own], "steady": [own]}
            gone = takes.get(enemy, [honest])
            free += [relay for relay in row if relay not in gone]
            away += gone if enemy not in ("disputes", "steady") else []
            unpaid += enemy != "disputes"
            lapses[own] -= enemy == "lapses"
        new = deal(free, RELAYS)
        outsiders = {relay for row in new for relay in row}.difference(*broken)
        anchors = back if design.stays == "arrivals" else outsiders
        spread(design, new, random.sample(rows, len(rows)), anchors)
        rows += new
    return total / ROUNDS / CHANCE


def best(design: Design, enemy: str, terms: int) -> float:
    random.seed(1)
    ways = ENEMIES[enemy]
    return max(sum(term(design, enemy, *way) for _ in range(terms)) / terms for way in ways)


if __name__ == "__main__":
    terms = int(sys.argv[1]) if sys.argv[1:] else 2000
    chosen = {name: one for name, one in DESIGNS.items() if "".join(sys.argv[2:]) in name}
    with Pool() as pool:
        jobs = {
            name: [pool.apply_async(best, (design, enemy, terms)) for enemy in ENEMIES]
            for name, design in chosen.items()
        }
        print(f"{'':36}" + "".join(f"{enemy:>10}" for enemy in ENEMIES))
        for name, figures in jobs.items():
            print(f"{name:36}" + "".join(f"{job.get():10.2f}" for job in figures), flush=True)

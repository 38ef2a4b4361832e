"""Mends for an enemy that spends all it has on holding one whole cascade in one chosen term.

100 of 300 relays are hostile. Every three rounds the enemy breaks up to four cascades, and a repair
spreads their relays, until it holds a whole one. It pays with disputes, each of which rests one of
its relays and an honest one, or with the three free lapses of each of its relays. The figures are
wholly hostile cascades against chance, averaged over the term's rounds.
Usage: chosen-term.py [TERMS]
"""

import random
import sys
from dataclasses import dataclass
from math import prod

RELAYS, HOSTILE, ROUNDS, STEP = 300, 100, 900, 3
CHANCE = prod((HOSTILE - n) / (RELAYS - n) for n in range(5))
Row = list[int]


@dataclass(frozen=True)
class Design:
    trades: int = 4  # the relays that a new cascade swaps with working ones
    ration: int = RELAYS * 3  # cascades rebuilt in a term
    period: int = ROUNDS  # once `after` have been rebuilt, all are dealt again this often
    after: int = 0


DESIGNS = {
    "no mend": Design(),
    "two trades": Design(trades=2),
    "ten rebuilt a term": Design(ration=10),
    "a deal every 150 rounds, after 4": Design(period=150, after=4),
    "a deal every 30 rounds, after 4": Design(period=30, after=4),
}


def held(row: Row) -> int:
    return sum(relay < HOSTILE for relay in row)


def deal(free: list[int], most: int) -> list[Row]:
    random.shuffle(free)
    return [[free.pop() for _ in range(5)] for _ in range(min(most, len(free) // 5))]


def term(design: Design, by_lapses: bool, holding: tuple[int, ...]) -> float:
    free, away = list(range(RELAYS)), list[int]()
    rows, lapses, rebuilt, total, now = deal(free, RELAYS), [3] * HOSTILE, 0, 0.0, 0
    while now < ROUNDS:
        if now and now % design.period == 0 and rebuilt >= design.after:
            free += [relay for row in rows for relay in row]
            rows = deal(free, RELAYS)
        whole = sum(held(row) == 5 for row in rows)
        wanted = [row for count in holding for row in rows if held(row) == count]
        wanted = [row for row in wanted if any(r < HOSTILE and lapses[r] for r in row)]
        broken = [] if whole or rebuilt >= design.ration else wanted[:4]
        until = now + STEP if broken else (now // design.period + 1) * design.period
        total, now = total + whole / len(rows) * (until - now), until
        if not broken:
            continue
        free, away = free + away, []
        for row in broken:
            rows.remove(row)
            own = max((r for r in row if r < HOSTILE), key=lambda r: lapses[r])
            row.remove(own)
            if by_lapses:
                lapses[own] -= 1
                away.append(own)
            else:
                row.remove(max(row))
            free += row
        new, hosts = deal(free, design.ration - rebuilt), random.sample(rows, len(rows))
        for turn in range(min(design.trades * len(new), len(hosts))):
            row, at = new[turn % len(new)], turn // len(new)
            row[at], hosts[turn][at] = hosts[turn][at], row[at]
        rows, rebuilt = rows + new, rebuilt + len(new)
    return total / ROUNDS / CHANCE


if __name__ == "__main__":
    random.seed(1)
    terms = int(sys.argv[1]) if sys.argv[1:] else 2000
    print(f"{'':36}disputes  lapses")
    for name, design in DESIGNS.items():
        best = [
            max(
                sum(term(design, by_lapses, holding) for _ in range(terms)) / terms
                for holding in ((3,), (3, 2))
            )
            for by_lapses in (False, True)
        ]
        print(f"{name:36}{best[0]:8.1f}{best[1]:8.1f}", flush=True)

"""What each way of charging lapses gives an enemy that wants honest relays out. See ../charges.md.

100 of 300 relays are hostile and never lapse. Each honest one reboots once a week.
"""

import random
from collections.abc import Callable
from dataclasses import dataclass

RELAYS, HOSTILE, TERMS = 300, 100, 4000
ALLOWANCE, RESTORE, LONGEST, WEEK = 3, 72, 24, 168


@dataclass
class Relay:
    restored: int = 0
    back: int = 0
    strikes: int = 0
    served: int = 0

    def lapse(self, term: int, allowance: int) -> None:
        if self.restored - term <= (allowance - 1) * RESTORE and allowance:
            self.restored = max(self.restored, term) + RESTORE
        else:
            self.back = term + 1 + min(LONGEST, 2**self.strikes)
            self.strikes, self.served = min(5, self.strikes + 1), 0

    def serve(self) -> None:
        self.served = (self.served + 1) % LONGEST
        self.strikes = max(0, self.strikes - (self.served == 0))


# The lapses of the honest relay at a position, beyond one for each reboot.
Extra = Callable[[list[int], int, bool], int]
RULES: dict[str, tuple[int, Extra]] = {
    "chosen": (ALLOWANCE, lambda row, at, rebooted: 0),
    "no allowance": (0, lambda row, at, rebooted: 0),
    "a lapse for each term refused": (ALLOWANCE, lambda row, at, rebooted: 3 * rebooted),
    "late refusals": (ALLOWANCE, lambda row, at, rebooted: at > 0 and row[at - 1] < HOSTILE),
    "failed slices": (ALLOWANCE, lambda row, at, rebooted: at == 4),
    "chosen, 60 stopped when back": (
        ALLOWANCE,
        lambda row, at, rebooted: row[at] < HOSTILE + 60,
    ),
}


def run(allowance: int, extra: Extra) -> tuple[float, float]:
    """The mean number of honest relays suspended, and the hostile share of those placed."""
    relays, out, share = [Relay() for _ in range(RELAYS)], 0, 0.0
    for term in range(TERMS):
        resting = [number for number, one in enumerate(relays) if one.back > term]
        resting.sort(key=lambda number: -relays[number].strikes)
        for number in resting[RELAYS // 3 :]:
            relays[number].back = 0
        free = [number for number, one in enumerate(relays) if one.back <= term]
        random.shuffle(free)
        for row in (free[at : at + 5] for at in range(0, len(free) - 4, 5)):
            for at, number in enumerate(row):
                rebooted = (number * 37 + term) % WEEK == 0
                lapses = (rebooted + extra(row, at, rebooted)) * (number >= HOSTILE)
                for _ in range(lapses):
                    relays[number].lapse(term, allowance)
                if not lapses:
                    relays[number].serve()
        if term >= TERMS // 2:
            out, share = out + RELAYS - len(free), share + HOSTILE / len(free)
    return 2 * out / TERMS, 2 * share / TERMS


if __name__ == "__main__":
    random.seed(1)
    for name, rule in RULES.items():
        print("{:32} out {:5.1f}  hostile share {:.3f}".format(name, *run(*rule)))

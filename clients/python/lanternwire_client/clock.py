"""The network's time, and which surveys of it are believed (docs/spec/phones.md).

Times are in rounds. An offset is what must be added to this device's monotonic clock.
"""

import statistics
from dataclasses import dataclass, field
from math import inf

from .placards import BULLETIN_ROUNDS

TOLERANCE = 1 / 16

Span = tuple[float, float]


@dataclass(frozen=True)
class Tally:
    offset: float
    agreeing: int
    counted: int


@dataclass
class Survey:
    began: float
    readings: list[Span] = field(default_factory=list)
    signed: Span | None = None

    def note(self, told: float, signed: float | None, now: float) -> None:
        self.readings.append((told - now, told - self.began))
        if signed is not None:
            span = signed - now, signed + BULLETIN_ROUNDS - self.began
            self.signed = max(span, self.signed or span, key=lambda one: one[1])

    def tally(self, least: float, most: float, held: float | None) -> Tally | None:
        """The offset that most of the readings within these bounds agree on."""
        counted = [(a, b) for a, b in self.readings if least - TOLERANCE <= b]
        counted = [(a, b) for a, b in counted if a <= most + TOLERANCE]
        groups = [[(a, b) for a, b in counted if a <= at <= b + 2 * TOLERANCE] for at, _ in counted]
        if not (group := max(groups, key=len, default=None)):
            return None
        values = [held if held is not None and a <= held <= b else (a + b) / 2 for a, b in group]
        least, most = max(a for a, _ in group) - TOLERANCE, min(b for _, b in group) + TOLERANCE
        return Tally(
            min(max(statistics.median_high(values), least), most), len(group), len(counted)
        )

    def believed(self, held: float | None, enough: int, failures: int) -> float | None:
        """`enough` seats include an honest one."""
        tally = self.signed and self.tally(*self.signed, held)
        if tally and tally.agreeing >= enough:
            return tally.offset
        # Too few witnesses may be running to sign bulletins.
        is_last_resort = failures > 1 + (held is not None)
        tally = self.tally(self.signed[0] if self.signed else -inf, inf, held)
        if is_last_resort and tally and enough <= tally.agreeing > tally.counted / 2:
            return tally.offset
        return None


def is_near(held: float | None, offset: float) -> bool:
    return held is not None and abs(held - offset) <= 2 * TOLERANCE

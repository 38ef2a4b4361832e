"""The names by which a phone fetches only what it lacks (docs/spec/phones.md)."""

from dataclasses import dataclass

from .charters import Params
from .codec import Bytes8, Signature, digest, encode

ROUNDS_AHEAD, MOST_SINGLE_CARDS = 256, 8


def phones_periods(params: Params, round: int) -> range:
    """Those whose keys a phone holds in a round."""
    last = (round + min(ROUNDS_AHEAD, params.key_rounds)) // params.key_rounds
    return range(round // params.key_rounds, last + 1)


def signed_name(signatures: list[bytes]) -> bytes:
    return digest("key-ring", encode(signatures, list[Signature]))[:8]


@dataclass(frozen=True)
class RingNames:
    periods: list[Bytes8]
    cards: list[Bytes8]

    @property
    def name(self) -> bytes:
        """What statuses and bulletins call the whole."""
        return digest("ring-names", encode(self))[:8]

    def beyond(self, own: "RingNames") -> list[bytes]:
        """What a holder of `own` fetches to have all of these."""
        cards = [name for name in self.cards if name not in own.cards]
        if len(cards) > MOST_SINGLE_CARDS:
            cards = [digest("cards", encode(self.cards, list[Bytes8]))[:8]]
        # A newsroom's card says whose keys count.
        return cards + [name for name in self.periods[:2] if name not in own.periods]


@dataclass(frozen=True)
class Catalogue:
    directory: Bytes8
    ring: RingNames

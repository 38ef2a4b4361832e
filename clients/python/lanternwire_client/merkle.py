"""Checks Merkle paths and absences (docs/spec/packets.md)."""

from collections.abc import Callable
from dataclasses import dataclass

from blake3 import blake3

from .codec import U32, Bytes32, encode, hashed

Hashing = Callable[[str, bytes, bytes], bytes]


def keyed(label: str, head: bytes, item: bytes) -> bytes:
    """The hash of packets, answers and nodes."""
    key = (label.encode() + head).ljust(28, b"\0") + encode(len(item), U32)
    return blake3(item + bytes(-len(item) % 64), key=key).digest()


# Exhibits that versions up to 0.4.0 made have the second.
HASHINGS: tuple[Hashing, ...] = (keyed, hashed)


@dataclass(frozen=True)
class Commitment:
    root: Bytes32
    count: U32


@dataclass(frozen=True)
class Path:
    first: U32
    siblings: list[Bytes32]

    def places(self, leaves: list[bytes], tree: Commitment, hashing: Hashing = keyed) -> bool:
        """Whether `leaves` stand in the tree, in a row, from `first` on."""
        start, width, run, spare = self.first, tree.count, list(leaves), list(self.siblings)
        if start + len(run) > width or (width and not run):
            return False
        level = 0
        while width > 1:
            end = start + len(run)
            before, after = start % 2, int(end % 2 and end < width)
            if before + after > len(spare):
                return False
            run = spare[:before] + run + spare[before : before + after]
            spare = spare[before + after :]
            level += 1
            run = _pair_up(level, run, hashing)
            start, width = start // 2, (width + 1) // 2
        return not spare and _root(tree.count, run) == tree.root


@dataclass(frozen=True)
class Absence:
    below: Bytes32 | None
    above: Bytes32 | None
    path: Path

    def excludes(self, leaf: bytes, tree: Commitment, hashing: Hashing = keyed) -> bool:
        """Whether a sorted tree lacks `leaf`."""
        neighbours = [each for each in (self.below, self.above) if each is not None]
        end = self.path.first + len(neighbours)
        return (
            (self.path.first == 0 if self.below is None else self.below < leaf)
            and (end == tree.count if self.above is None else leaf < self.above)
            and self.path.places(neighbours, tree, hashing)
        )


def commit(leaves: list[bytes]) -> Commitment:
    nodes, level = leaves, 0
    while len(nodes) > 1:
        level += 1
        nodes = _pair_up(level, nodes, keyed)
    return Commitment(_root(len(leaves), nodes), len(leaves))


def _pair_up(level: int, nodes: list[bytes], hashing: Hashing) -> list[bytes]:
    pairs = (nodes[at : at + 2] for at in range(0, len(nodes), 2))
    return [hashing("lanternwire node", bytes([level]), b"".join(pair)) for pair in pairs]


def _root(count: int, top: list[bytes]) -> bytes:
    return hashed("lanternwire root", encode(count, U32), *top)

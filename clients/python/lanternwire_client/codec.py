"""Borsh, driven by type annotations, and the labelled hash.

A dataclass is a struct, and a union of dataclasses is an enum whose variants are numbered in the
order written. A class that has a type named `Encoded` is encoded as that. A field with a test named
`present` in its metadata is encoded only if the fields before it pass that. One that is `marked` is
left out if it has its default, and otherwise follows `MARK`. Decoding accepts only the one encoding
of a value, so a decoded value can be encoded again to find its digest.
"""

import hashlib
from dataclasses import is_dataclass
from enum import IntEnum
from functools import cache
from types import NoneType, SimpleNamespace, UnionType
from typing import Annotated, Any, TypeVar, Union, get_args, get_origin, get_type_hints

U8 = Annotated[int, 1]
U16 = Annotated[int, 2]
U32 = Annotated[int, 4]
U64 = Annotated[int, 8]
Bytes8 = Annotated[bytes, 8]
Bytes16 = Annotated[bytes, 16]
Bytes32 = Annotated[bytes, 32]
Signature = Annotated[bytes, 64]

VERSION = b"\x01"
MARK = b"\xff" * 4


class Invalid(Exception):
    """Bytes that don't decode, open or check."""


def require(condition: object, otherwise: str) -> None:
    if not condition:
        raise Invalid(otherwise)


def hashed(label: str, *parts: bytes) -> bytes:
    """The specification's `H`, with the label in full."""
    return hashlib.sha256(bytes([len(label)]) + label.encode() + b"".join(parts)).digest()


def digest(label: str, *parts: bytes) -> bytes:
    return hashed("lanternwire/1/" + label, *parts)


def _has(kind: Any, name: str, earlier: Any) -> bool:
    present = (get_origin(kind) or kind).__dataclass_fields__[name].metadata.get("present")
    return not present or bool(present(earlier))


def _unmarked(kind: Any, name: str) -> Any:
    """A marked field's default. Any other field has none."""
    field = (get_origin(kind) or kind).__dataclass_fields__[name]
    return field.default if field.metadata.get("marked") else None


def _encode_field(value: Any, kind: Any, unmarked: Any) -> bytes:
    if unmarked is None:
        return encode(value, kind)
    return b"" if value == unmarked else MARK + encode(value, kind)


@cache
def _fields(kind: Any) -> dict[str, Any]:
    """A struct's fields, with its type parameter, if it has one, filled in."""
    hints = get_type_hints(get_origin(kind) or kind, include_extras=True)
    arguments = get_args(kind) or (None,)
    return {name: arguments[0] if isinstance(of, TypeVar) else of for name, of in hints.items()}


def _variants(kind: Any) -> list[Any]:
    """An enum's variants. An option is an enum with `None` first."""
    return sorted(get_args(kind), key=lambda variant: variant is not NoneType)


def encode(value: Any, kind: Any = None) -> bytes:
    kind = kind or type(value)
    origin, arguments = get_origin(kind), get_args(kind)
    if kind is NoneType:
        return b""
    if origin is Annotated:
        base, size = arguments
        return int(value).to_bytes(size, "little") if base is int else bytes(value)
    if origin in (Union, UnionType):
        plain = [_plain(variant) for variant in _variants(kind)]
        index = plain.index(type(value))
        return bytes([index]) + encode(value, _variants(kind)[index])
    if origin is list:
        return encode(len(value), U32) + b"".join(encode(item, arguments[0]) for item in value)
    if origin is tuple:
        return b"".join(encode(*pair) for pair in zip(value, arguments, strict=True))
    if kind is bool:
        return bytes([value])
    if hasattr(kind, "Encoded"):
        return encode(value.packed(), kind.Encoded)
    if kind is str:
        return encode(value.encode())
    if kind is bytes:
        return encode(len(value), U32) + bytes(value)
    if not origin and issubclass(kind, IntEnum):
        return bytes([value])
    present = [(name, of) for name, of in _fields(kind).items() if _has(kind, name, value)]
    return b"".join(
        _encode_field(getattr(value, name), of, _unmarked(kind, name)) for name, of in present
    )


def _plain(kind: Any) -> Any:
    """The class of a type's values."""
    return get_args(kind)[0] if get_origin(kind) is Annotated else get_origin(kind) or kind


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    def take(self, size: int) -> bytes:
        require(self.at + size <= len(self.data), "it ends too soon")
        self.at += size
        return self.data[self.at - size : self.at]

    def read(self, kind: Any) -> Any:
        origin, arguments = get_origin(kind), get_args(kind)
        if kind is NoneType:
            return None
        if origin is Annotated:
            base, size = arguments
            return int.from_bytes(self.take(size), "little") if base is int else self.take(size)
        if origin in (Union, UnionType):
            return self.read(self._choose(_variants(kind)))
        if origin is list:
            return [self.read(arguments[0]) for _ in range(self.read(U32))]
        if origin is tuple:
            return tuple(self.read(of) for of in arguments)
        if kind is bool:
            return self._choose([False, True])
        if hasattr(kind, "Encoded"):
            return kind.unpacked(*self.read(kind.Encoded))
        if kind is bytes:
            return self.take(self.read(U32))
        if kind is str:
            try:
                return self.read(bytes).decode()
            except UnicodeDecodeError:
                raise Invalid("a string is not UTF-8") from None
        if is_dataclass(origin or kind):
            values = SimpleNamespace()
            for name, of in _fields(kind).items():
                if _has(kind, name, values):
                    setattr(values, name, self._read_field(of, _unmarked(kind, name)))
            return (origin or kind)(**vars(values))
        number = self.read(U8)
        require(number in list(kind), f"there is no variant {number}")
        return kind(number)

    def _read_field(self, kind: Any, unmarked: Any) -> Any:
        if unmarked is None:
            return self.read(kind)
        if self.data[self.at : self.at + len(MARK)] != MARK:
            return unmarked
        self.take(len(MARK))
        value = self.read(kind)
        require(value != unmarked, "a default is stated")
        return value

    def _choose(self, variants: list[Any]) -> Any:
        index = self.read(U8)
        require(index < len(variants), f"there is no variant {index}")
        return variants[index]


def decode(data: bytes, kind: Any) -> Any:
    reader = Reader(data)
    value = reader.read(kind)
    require(reader.at == len(data), "bytes are left over")
    return value


def decode_padded(data: bytes, kind: Any) -> Any:
    """Decodes a value that is followed by zeros."""
    reader = Reader(data)
    value = reader.read(kind)
    require(not any(data[reader.at :]), "the padding is not zero")
    return value


def decode_file(data: bytes, kind: Any) -> Any:
    """Decodes a file or a frame's body: the version byte, then one value."""
    require(data[:1] == VERSION, "it doesn't start with version 1")
    return decode(data[1:], kind)

"""The types of columns, and the conversions between their values and the text of the protocol."""

import operator
import sys
import types
import typing
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime, timezone
from decimal import Decimal
from typing import Annotated, Any

Value = int | str | bytes | bool | datetime | Decimal

_MAX_PLAIN_EXPONENT = 100
"""A decimal beyond it fits no column, and its text without an exponent could fill the memory."""


@dataclass(frozen=True)
class Scale:
    """The digits after the decimal point of a column, as in `Annotated[Decimal, Scale(2)]`."""

    digit_count: int


def encode_integer(value: int) -> bytes:
    # Formatting alone would truncate a float.
    return b"%d" % operator.index(value)


def encode_bytes(value: bytes) -> bytes:
    # `bytes(value)` alone would turn an integer into zeros. A NumPy number has no dimensions.
    if (view := memoryview(value)).ndim == 0:
        raise TypeError
    return bytes(view)


def _encode_bool(value: bool) -> bytes:
    if value not in (False, True):
        raise TypeError
    return b"true" if value else b"false"


def _decode_bool(text: bytes) -> bool:
    if text not in (b"false", b"true"):
        raise ValueError(f"{text!r:.60} is not a BOOL")
    return text == b"true"


def _encode_timestamp(value: datetime) -> bytes:
    if not isinstance(value, datetime):
        raise TypeError
    if value.utcoffset() is None:
        raise TypeError("it has no time zone")
    # RFC 3339 has no offset with seconds.
    return value.astimezone(timezone.utc).isoformat().encode()


def _decode_timestamp(text: bytes) -> datetime:
    # Python 3.10 does not accept `Z`.
    return datetime.fromisoformat(text.removesuffix(b"Z").decode() + "+00:00")


def encode_number(value: Decimal | int) -> bytes:
    """Refuses a float, which is not exact."""
    if not isinstance(value, Decimal):
        return encode_integer(value)
    is_plain = abs(value.adjusted()) <= _MAX_PLAIN_EXPONENT
    return format(value, "f" if is_plain else "e").encode()


def _decode_decimal(text: bytes) -> Decimal:
    try:
        return Decimal(text.decode())
    except ArithmeticError:
        raise ValueError(f"{text!r:.60} is not a DECIMAL") from None


_COLUMN_TYPES: dict[type, tuple[bytes, Callable[[Any], bytes], Callable[[bytes], Value]]] = {
    int: (b"INT", encode_integer, int),
    str: (b"TEXT", str.encode, bytes.decode),
    bytes: (b"BYTES", encode_bytes, bytes),
    bool: (b"BOOL", _encode_bool, _decode_bool),
    datetime: (b"TIMESTAMP", _encode_timestamp, _decode_timestamp),
    Decimal: (b"DECIMAL", encode_number, _decode_decimal),
}


_TEXT_PARSERS: dict[type, Callable[[str], Value] | None] = {
    int: int,
    str: None,
    bytes: str.encode,
    bool: lambda text: _decode_bool(text.encode()),
    datetime: (
        datetime.fromisoformat
        if sys.version_info >= (3, 11)
        else lambda text: _decode_timestamp(text.encode())
    ),
    Decimal: lambda text: _decode_decimal(text.encode()),
}
"""As the decoders above, for text that is already a `str`. `None` keeps it."""


def encode_operand(value: Value) -> bytes:
    """Encodes a value by its own type, for a column that the server checks it against."""
    for value_type in type(value).__mro__:
        if value_type in _COLUMN_TYPES:
            return _COLUMN_TYPES[value_type][1](value)
    raise TypeError(f"expected a value of a column type, got {value!r:.60}")


def _list_members(annotation: Any) -> list[Any]:
    """Returns the types of a union, and the `Scale` of each, at any depth."""
    origin, arguments = typing.get_origin(annotation), typing.get_args(annotation)
    if origin is Annotated:
        scales = [argument for argument in arguments if isinstance(argument, Scale)]
        return _list_members(arguments[0]) + scales
    if origin in (typing.Union, types.UnionType):
        return [member for argument in arguments for member in _list_members(argument)]
    return [annotation]


class Column:
    """The column for one field of a dataclass."""

    def __init__(self, name: str, annotation: Any) -> None:
        members = _list_members(annotation)
        scales = [member for member in members if isinstance(member, Scale)]
        value_types = [member for member in members if member not in (types.NoneType, *scales)]
        if len(value_types) != 1 or value_types[0] not in _COLUMN_TYPES:
            raise TypeError(
                f"field {name} is {annotation}; expected int, str, bytes, bool, datetime or "
                "Annotated[Decimal, Scale(n)] [| None]"
            )
        self.encoded_name = name.encode()
        self.is_optional = types.NoneType in members
        self.keyword, self.encode, self.decode = _COLUMN_TYPES[value_types[0]]
        self.parse = _TEXT_PARSERS[value_types[0]]
        if scales and value_types[0] is Decimal:
            self.keyword += b"(%b)" % encode_integer(scales[-1].digit_count)

    def encode_definition(self) -> tuple[bytes, bytes]:
        if self.keyword == b"DECIMAL":
            name = self.encoded_name.decode()
            raise TypeError(f"field {name} needs a scale, as in Annotated[Decimal, Scale(2)]")
        return self.encoded_name, self.keyword

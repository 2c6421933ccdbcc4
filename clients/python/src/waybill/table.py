"""Tables whose rows are dataclass instances."""

import dataclasses
import inspect
import operator
import types
import typing
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from waybill.errors import ColumnTypeError

T = TypeVar("T")

Key = str | bytes
"""A key or a commit id. Text is encoded as UTF-8."""
Value = int | str | bytes


def encode_key(key: Key) -> bytes:
    try:
        return key.encode() if isinstance(key, str) else _encode_bytes(key)
    except TypeError:
        raise TypeError(f"a key or commit id is str or bytes, got {key!r:.60}") from None


def encode_integer(value: int) -> bytes:
    # Formatting alone would truncate a float.
    return b"%d" % operator.index(value)


def _encode_bytes(value: bytes) -> bytes:
    # `bytes(value)` alone would turn an integer into zeros. A NumPy number has no dimensions.
    if (view := memoryview(value)).ndim == 0:
        raise TypeError
    return bytes(view)


_COLUMN_TYPES: dict[type, tuple[bytes, Callable[[Any], bytes], Callable[[bytes], Value]]] = {
    int: (b"INT", encode_integer, int),
    str: (b"TEXT", str.encode, bytes.decode),
    bytes: (b"BYTES", _encode_bytes, bytes),
}


def encode_operand(value: Value) -> bytes:
    """Encodes a value by its own type, for a column that the server checks it against."""
    for value_type in type(value).__mro__:
        if value_type in _COLUMN_TYPES:
            return _COLUMN_TYPES[value_type][1](value)
    raise TypeError(f"expected a value of a column type, got {value!r:.60}")


class _Column:
    def __init__(self, name: str, annotation: Any) -> None:
        is_union = typing.get_origin(annotation) in (typing.Union, types.UnionType)
        members = typing.get_args(annotation) if is_union else (annotation,)
        value_types = [member for member in members if member is not types.NoneType]
        if len(value_types) != 1 or value_types[0] not in _COLUMN_TYPES:
            raise TypeError(f"field {name} is {annotation}; expected int, str or bytes [| None]")
        self.encoded_name = name.encode()
        self.is_optional = types.NoneType in members
        self.keyword, self.encode, self.decode = _COLUMN_TYPES[value_types[0]]


def _build_positional_constructor(row_type: type[T], names: list[str]) -> Callable[..., T]:
    """Returns a function of the values of the fields `names`, in that order.

    Python matches keyword arguments in quadratic time, so they are used only if necessary.
    """
    parameters = list(inspect.signature(row_type).parameters.values())
    if [parameter.name for parameter in parameters] == names and all(
        parameter.kind == parameter.POSITIONAL_OR_KEYWORD for parameter in parameters
    ):
        return row_type
    return lambda *values: row_type(**dict(zip(names, values, strict=True)))


@dataclass(frozen=True, slots=True)
class Row(Generic[T]):
    """A row that was read."""

    key: bytes
    version: int
    """Changes whenever the row is written. Pass it to `Transaction.check_version`."""
    value: T


class Table(Generic[T]):
    """A table whose columns are the fields of the dataclass `row_type`.

    A field is `int`, `str` or `bytes`, with `| None` if the column may be null. Reads ignore
    columns that the dataclass lacks, and `put` sets them to null unless it follows
    `check_version` with the version that was read.

    Keys that share their first `key_prefix_length` bytes are the fastest to scan together. By
    default the prefix ends at the first `/`.
    """

    def __init__(self, name: str, row_type: type[T], *, key_prefix_length: int | None = None):
        annotations = typing.get_type_hints(row_type)
        fields = dataclasses.fields(typing.cast(Any, row_type))
        self.name = name
        self.encoded_name = name.encode()
        self._row_type = row_type
        self._key_prefix_length = key_prefix_length
        self._columns = {
            field.name: _Column(field.name, annotations[field.name]) for field in fields
        }
        # Tuples, because the loops over them take most of the time of an import or a scan.
        columns = self._columns.items()
        self._encoders = [
            (name, column.encoded_name, column.encode, column.is_optional)
            for name, column in columns
        ]
        self._decoders = [
            (column.encoded_name, column.decode, column.is_optional) for _, column in columns
        ]
        self._create_value = _build_positional_constructor(row_type, list(self._columns))
        self.column_names = {column.encoded_name for column in self._columns.values()}
        self.optional_columns = frozenset(
            column.encoded_name for column in self._columns.values() if column.is_optional
        )

    def encode_definition(self) -> list[bytes]:
        """Returns the arguments of `TABLE.CREATE`."""
        arguments = [self.encoded_name]
        for column in self._columns.values():
            arguments += (column.encoded_name, column.keyword)
        if self._key_prefix_length is not None:
            arguments += (b"KEYPREFIX", encode_integer(self._key_prefix_length))
        return arguments

    def encode_column_definition(self, name: str) -> list[bytes]:
        """Returns the arguments of `TABLE.ADDCOLUMN`."""
        return [self.encoded_name, name.encode(), self._get_column(name).keyword]

    def encode_value(self, name: str, value: Value) -> bytes:
        try:
            return self._get_column(name).encode(value)
        except TypeError:
            raise self._reject_value(name, value) from None

    def encode_columns(self, values: Iterable[tuple[str, Value]]) -> list[bytes]:
        """Returns the number of pairs, followed by each column's name and value."""
        arguments = [b""]
        for name, value in values:
            arguments += (name.encode(), self.encode_value(name, value))
        arguments[0] = b"%d" % (len(arguments) // 2)
        return arguments

    def encode_null_name(self, name: str) -> bytes:
        """Refuses a required field, because no read could decode that row."""
        if name in self._columns and not self._columns[name].is_optional:
            raise self._reject_value(name, None)
        return name.encode()

    def encode_row(self, row: T) -> list[bytes]:
        arguments = [b""]
        for name, encoded_name, encode, is_optional in self._encoders:
            # `None` in a required field is refused, because no read could decode that row.
            if (value := getattr(row, name)) is not None or not is_optional:
                try:
                    arguments += (encoded_name, encode(value))
                except TypeError:
                    raise self._reject_value(name, value) from None
        arguments[0] = b"%d" % (len(arguments) // 2)
        return arguments

    def decode_row(self, reply: Any) -> Row[T]:
        key, version, stored = reply
        values: list[Value | None] = []
        for name, decode, is_optional in self._decoders:
            try:
                if (value := stored.get(name)) is not None:
                    values.append(decode(value))
                elif is_optional:
                    values.append(None)
                else:
                    raise ValueError("it is null, and the field does not allow None")
            except ValueError as error:
                location = f"column {name.decode()} of row {key!r} in table {self.name}"
                raise ColumnTypeError(f"cannot convert {location}: {error}") from None
        return Row(key, version, self._create_value(*values))

    def _reject_value(self, name: str, value: object) -> TypeError:
        expected = self._columns[name].keyword.decode()
        return TypeError(f"column {name} is {expected}, got {value!r:.60}")

    def _get_column(self, name: str) -> _Column:
        if column := self._columns.get(name):
            return column
        raise ValueError(f"{self._row_type.__name__} has no field {name!r}")

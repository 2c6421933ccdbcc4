"""Tables whose rows are dataclass instances."""

import dataclasses
import inspect
import typing
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from itertools import repeat
from typing import Any, Generic, TypeVar

from waybill.columns import Column, Value, encode_bytes, encode_integer
from waybill.errors import ColumnTypeError
from waybill.packed import iter_packed_batches, split_packed_rows

T = TypeVar("T")

Key = str | bytes
"""A key or a commit id. Text is encoded as UTF-8."""

_MIN_BULK_ROW_COUNT = 16


def encode_key(key: Key) -> bytes:
    try:
        return key.encode() if isinstance(key, str) else encode_bytes(key)
    except TypeError:
        raise TypeError(f"a key or commit id is str or bytes, got {key!r:.60}") from None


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

    A field is `int`, `str`, `bytes`, `bool`, `datetime` or `Annotated[Decimal, Scale(n)]`, with
    `| None` if the column may be null. The server refuses a null in any of `required_columns`.
    Reads ignore columns that the dataclass lacks, and `put` sets them to null unless it follows
    `check_version` with the version that was read.

    Keys that share their first `key_prefix_length` bytes are the fastest to scan together. By
    default the prefix ends at the first `/`.
    """

    def __init__(
        self,
        name: str,
        row_type: type[T],
        *,
        key_prefix_length: int | None = None,
        required_columns: Iterable[str] = (),
    ):
        annotations = typing.get_type_hints(row_type, include_extras=True)
        fields = dataclasses.fields(typing.cast(Any, row_type))
        self.name = name
        self.encoded_name = name.encode()
        self._row_type = row_type
        self._key_prefix_length = key_prefix_length
        self._columns = {
            field.name: Column(field.name, annotations[field.name]) for field in fields
        }
        self._required_names = [self.get_column(name).encoded_name for name in required_columns]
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
            arguments += column.encode_definition()
        if self._required_names:
            arguments += (b"REQUIRED", b"%d" % len(self._required_names), *self._required_names)
        if self._key_prefix_length is not None:
            arguments += (b"KEYPREFIX", encode_integer(self._key_prefix_length))
        return arguments

    def encode_column_definition(self, name: str) -> list[bytes]:
        """Returns the arguments of `TABLE.ADDCOLUMN`."""
        return [self.encoded_name, *self.get_column(name).encode_definition()]

    def encode_value(self, name: str, value: Value) -> bytes:
        try:
            return self.get_column(name).encode(value)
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

    def list_encoded_columns(self) -> list[bytes]:
        """Returns the names of the fields, in the order of the packed values."""
        return [name for name, _, _ in self._decoders]

    def decode_packed_columns(self, packed: bytes) -> list[list[Any]]:
        """Returns the keys, the versions and the values of each field."""
        columns: list[list[Any]] = [[] for _ in range(len(self._columns) + 2)]
        for batch in self._iter_packed_batches(packed):
            deque(map(list.extend, columns, batch), maxlen=0)
        return columns

    def decode_packed_rows(self, packed: bytes) -> list[Row[T]]:
        rows: list[Row[T]] = []
        create = self._create_value
        for keys, versions, *fields in self._iter_packed_batches(packed):
            values = map(create, *fields) if fields else (create() for _ in keys)
            if len(keys) < _MIN_BULK_ROW_COUNT:
                rows += map(Row, keys, versions, values)
                continue
            # The constructor of a frozen dataclass takes twice as long as setting its slots.
            batch: list[Any] = list(map(object.__new__, repeat(Row, len(keys))))
            for name, items in ("key", keys), ("version", versions), ("value", values):
                deque(map(vars(Row)[name].__set__, batch, items), maxlen=0)
            rows += batch
        return rows

    def _iter_packed_batches(self, packed: bytes) -> Iterator[list[list[Any]]]:
        try:
            yield from iter_packed_batches(packed, list(self._columns.values()))
        except ValueError:
            # This raises the error that names the row and the column.
            names = self.list_encoded_columns()
            for key, version, *texts in zip(*split_packed_rows(packed, len(names)), strict=True):
                self.decode_row((key, version, dict(zip(names, texts, strict=True))))
            raise

    def decode_columns(self, columns: Mapping[bytes, bytes | None]) -> dict[str, Value | None]:
        """Converts those of `columns` that are fields. `None` is null."""
        values: dict[str, Value | None] = {}
        for name, column in self._columns.items():
            if column.encoded_name in columns:
                text = columns[column.encoded_name]
                try:
                    values[name] = None if text is None else column.decode(text)
                except ValueError as error:
                    location = f"column {name} in table {self.name}"
                    raise ColumnTypeError(f"cannot convert {location}: {error}") from None
        return values

    def _reject_value(self, name: str, value: object) -> TypeError:
        expected = self._columns[name].keyword.decode()
        if expected == "TIMESTAMP":
            expected += ", which needs a datetime with a time zone"
        return TypeError(f"column {name} is {expected}, got {value!r:.60}")

    def get_column(self, name: str) -> Column:
        if column := self._columns.get(name):
            return column
        raise ValueError(f"{self._row_type.__name__} has no field {name!r}")

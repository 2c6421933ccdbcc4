"""The queries of a read, and their results."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import KW_ONLY, dataclass, replace
from typing import Any, Generic, TypeVar

from waybill.columns import encode_integer
from waybill.table import Key, Row, T, Table, encode_key

R = TypeVar("R")


class Query(ABC, Generic[R]):
    """One query of a read, whose result has the type `R`."""

    table: Table[Any]

    @abstractmethod
    def encode_arguments(self) -> list[bytes]: ...

    @abstractmethod
    def decode_result(self, reply: Any) -> R: ...


@dataclass(frozen=True)
class Get(Query[Row[T] | None]):
    """Selects the row of `table` that has `key`."""

    table: Table[T]
    key: Key

    def encode_arguments(self) -> list[bytes]:
        return [b"GET", self.table.encoded_name, encode_key(self.key)]

    def decode_result(self, reply: Any) -> Row[T] | None:
        return None if reply is None else self.table.decode_row(reply)


@dataclass(frozen=True)
class Scan(Query[list[Row[T]]]):
    """Selects the first `limit` rows of a range. All bounds are in key order, also in reverse."""

    table: Table[T]
    _: KW_ONLY
    limit: int
    prefix: Key | None = None
    start_at: Key | None = None
    start_after: Key | None = None
    end_before: Key | None = None
    reverse: bool = False

    def encode_arguments(self) -> list[bytes]:
        arguments = [b"SCAN", self.table.encoded_name]
        for keyword, key in (
            (b"PREFIX", self.prefix),
            (b"FROM", self.start_at),
            (b"AFTER", self.start_after),
            (b"BEFORE", self.end_before),
        ):
            if key is not None:
                arguments += (keyword, encode_key(key))
        if self.reverse:
            arguments.append(b"REV")
        return [*arguments, b"LIMIT", encode_integer(self.limit)]

    def decode_result(self, reply: Any) -> list[Row[T]]:
        return [self.table.decode_row(row) for row in reply]

    def continue_after(self, last_key: bytes) -> Scan[T]:
        """Returns the part of the range that follows `last_key` in the direction of the scan."""
        if self.reverse:
            return replace(self, end_before=last_key)
        return replace(self, start_at=None, start_after=last_key)


def encode_queries(queries: Sequence[Query[Any]]) -> list[bytes]:
    return [argument for query in queries for argument in query.encode_arguments()]


class ReadReply:
    """The results of a read, all from the state at `lsn`. `reply[query]` is a query's result."""

    def __init__(self, queries: Sequence[Query[Any]], reply: Any) -> None:
        self.lsn: int = reply[0]
        self._results = dict(zip(queries, reply[1], strict=True))

    def __getitem__(self, query: Query[R]) -> R:
        return query.decode_result(self._results[query])

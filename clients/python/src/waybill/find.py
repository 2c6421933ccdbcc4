"""The rows that satisfy conditions, or their number."""

from __future__ import annotations

from collections.abc import Callable, Iterator, Sequence
from dataclasses import KW_ONLY, dataclass, replace
from typing import Any, Generic

from waybill.columns import Value, encode_integer, encode_operand
from waybill.query import Query
from waybill.table import Key, Row, T, Table, encode_key
from waybill.transaction import Condition

_MAX_LIMIT = 2**63


@dataclass(frozen=True)
class Page(Generic[T]):
    """The result of one `Find` in a read. It can be short or empty before the end."""

    rows: list[Row[T]]
    cursor: str | None
    """Continues the query. Only `None` means the end."""


@dataclass(frozen=True)
class CountPage:
    """The result of one `Count` in a read."""

    count: int
    cursor: str | None
    """Continues the query. Unless it is `None`, `count` is partial."""


@dataclass(frozen=True, eq=False)
class Find(Query[Page[T]]):
    """Selects the rows of a range that satisfy all conditions, such as `("grams", "GT", 500)`.

    With `index`, the rows come in its order, and its first columns have the values in `equal`. The
    prefix and the bounds then apply to its next column instead of the key.

    The bounds are in ascending order, also in reverse. Only the columns that the table's dataclass
    has are transferred, and a condition may name any column.
    """

    table: Table[T]
    _: KW_ONLY
    index: str | None = None
    equal: Sequence[Value] = ()
    prefix: Key | None = None
    start_at: Value | None = None
    end_before: Value | None = None
    where: Sequence[Condition] = ()
    reverse: bool = False
    cursor: str | None = None
    limit: int | None = None

    def encode_selection(self) -> list[bytes]:
        """Returns the arguments that `Count` shares."""
        arguments = [b"FIND", self.table.encoded_name]
        if isinstance(self.equal, str | bytes) or (self.equal and self.index is None):
            raise TypeError(f"equal is a list of values for an index, got {self.equal!r:.60}")
        if self.index is not None:
            arguments += (b"INDEX", self.index.encode(), b"EQ", b"%d" % len(self.equal))
            arguments += map(encode_operand, self.equal)
        if self.prefix is not None:
            arguments += (b"PREFIX", encode_key(self.prefix))
        for keyword, bound in ((b"FROM", self.start_at), (b"BEFORE", self.end_before)):
            if bound is not None:
                arguments += (keyword, encode_operand(bound))
        for column, comparison, value in self.where:
            arguments += (b"WHERE", column.encode(), comparison.encode(), encode_operand(value))
        if self.reverse:
            arguments.append(b"REV")
        if self.cursor is not None:
            arguments += (b"CURSOR", self.cursor.encode())
        return arguments

    def encode_arguments(self) -> list[bytes]:
        names = self.table.list_encoded_columns()
        limit = encode_integer(_MAX_LIMIT if self.limit is None else self.limit)
        columns = [b"COLUMNS", b"%d" % len(names), *names, b"PACKED"]
        return [*self.encode_selection(), *columns, b"LIMIT", limit]

    def decode_result(self, reply: Any) -> Page[T]:
        cursor, packed = reply
        return Page(self.table.decode_packed_rows(packed), cursor and cursor.decode())

    def continue_after(self, page: Page[T]) -> Find[T] | None:
        """Returns the query for the rows that `page` lacks, or `None` if it is complete."""
        return self.skip_rows(len(page.rows), page.cursor)

    def skip_rows(self, row_count: int, cursor: str | None) -> Find[T] | None:
        """As `continue_after`, for a page with `row_count` rows and `cursor`."""
        if cursor is None or row_count == self.limit:
            return None
        limit = None if self.limit is None else self.limit - row_count
        return replace(self, cursor=cursor, limit=limit)


@dataclass(frozen=True)
class ColumnLists:
    """Rows as parallel lists."""

    keys: list[bytes]
    versions: list[int]
    values: dict[str, list[Any]]
    """By the name of the field."""


class FindColumns(Query[tuple[list[list[Any]], str | None]]):
    """As `find`. A page is a result of `Table.decode_packed_columns`, and the cursor."""

    def __init__(self, find: Find[Any]) -> None:
        self.table = find.table
        self.find = find

    def encode_arguments(self) -> list[bytes]:
        return self.find.encode_arguments()

    def decode_result(self, reply: Any) -> tuple[list[list[Any]], str | None]:
        cursor, packed = reply
        return self.table.decode_packed_columns(packed), cursor and cursor.decode()

    def continue_after(self, page: tuple[list[list[Any]], str | None]) -> FindColumns | None:
        remainder = self.find.skip_rows(len(page[0][0]), page[1])
        return None if remainder is None else FindColumns(remainder)


class Count(Query[CountPage]):
    """Counts the rows that `find` selects, which must have no limit."""

    def __init__(self, find: Find[Any]) -> None:
        if find.limit is not None:
            raise ValueError(f"a count has no limit, got limit={find.limit}")
        self.table = find.table
        self.find = find

    def encode_arguments(self) -> list[bytes]:
        return [*self.find.encode_selection(), b"COUNT"]

    def decode_result(self, reply: Any) -> CountPage:
        cursor, count = reply
        return CountPage(count, cursor and cursor.decode())

    def continue_after(self, page: CountPage) -> Count | None:
        """Returns the query for the rows that `page` lacks, or `None` if it is complete."""
        return None if page.cursor is None else Count(replace(self.find, cursor=page.cursor))


def iter_pages(read: Callable[[Any], Any], query: Find[Any] | Count | None) -> Iterator[Any]:
    """Yields the pages of `query`, each from a call of `read`."""
    while query is not None:
        page = read(query)[query]
        yield page
        query = query.continue_after(page)

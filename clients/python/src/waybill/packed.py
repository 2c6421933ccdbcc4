"""Decodes the rows of a `FIND ... PACKED` by column, so that most loops run in C."""

from collections.abc import Callable, Iterator, Sequence
from typing import Any

from waybill.columns import Column

_NULL = "\x01"
_BATCH_LENGTH = 32 * 1024
"""The values of this many characters stay in the CPU cache while they are converted."""


def split_packed_rows(packed: bytes, field_count: int) -> list[list[bytes | None]]:
    """Returns the keys, the versions and each field's values, as the protocol's text or `None`."""
    values = [
        None if text == b"\x01" else text.replace(b"\x01\x02", b"\0").replace(b"\x01\x03", b"\x01")
        for text in packed.split(b"\0")
    ]
    width = field_count + 2
    return [values[index:-1:width] for index in range(width)]


def iter_packed_batches(packed: bytes, columns: Sequence[Column]) -> Iterator[list[list[Any]]]:
    """Yields the keys, the versions and the values of each of `columns`, for consecutive rows.

    Raises `ValueError` if a value does not fit its field.
    """
    text = _decode_plain_text(packed)
    if text is None:
        yield _decode_binary_rows(packed, columns)
        return
    width, start = len(columns) + 2, 0
    texts: list[str] = []
    while start < len(text):
        end = text.index("\0", min(start + _BATCH_LENGTH, len(text) - 1))
        batch = text[start:end]
        has_null = _NULL in batch or _NULL in texts
        texts += batch.split("\0")
        length = len(texts) - len(texts) % width
        lists: list[list[Any]] = [
            list(map(str.encode, texts[:length:width])),
            list(map(int, texts[1:length:width])),
        ]
        for index, column in enumerate(columns, 2):
            field = texts[index:length:width]
            if has_null and _NULL in field:
                lists.append(_convert_nullable(column, column.parse or str, field, _NULL))
            else:
                lists.append(list(map(column.parse, field)) if column.parse else field)
        yield lists
        texts, start = texts[length:], end + 1


def _decode_plain_text(packed: bytes) -> str | None:
    """Returns `None` if a value has an escape, or is not UTF-8."""
    # Searches for single bytes are far faster than one for an escape, and rarely mistaken.
    if b"\x01" in packed and (b"\x02" in packed or b"\x03" in packed):
        return None
    try:
        return packed.decode()
    except UnicodeDecodeError:
        return None


def _decode_binary_rows(packed: bytes, columns: Sequence[Column]) -> list[list[Any]]:
    keys, versions, *fields = split_packed_rows(packed, len(columns))
    pairs = zip(columns, fields, strict=True)
    values = [_convert_nullable(column, column.decode, field, None) for column, field in pairs]
    return [keys, [int(version or 0) for version in versions], *values]


def _convert_nullable(
    column: Column, convert: Callable[[Any], Any], texts: list[Any], null: object
) -> list[Any]:
    if not column.is_optional and null in texts:
        raise ValueError("a field that does not allow None is null")
    return [None if text == null else convert(text) for text in texts]

"""The typed client of the Waybill database. Start with `Client` and `Table`."""

from waybill.client import Client
from waybill.errors import (
    ColumnTypeError,
    ConflictError,
    ConnectError,
    DisconnectedError,
    OutcomeUnknownError,
    ServerError,
    WaybillError,
)
from waybill.imports import Import
from waybill.query import Get, Query, ReadReply, Scan
from waybill.snapshot import Snapshot
from waybill.table import Key, Row, Table, Value
from waybill.transaction import Comparison, Transaction

__all__ = [
    "Client",
    "ColumnTypeError",
    "Comparison",
    "ConflictError",
    "ConnectError",
    "DisconnectedError",
    "Get",
    "Import",
    "Key",
    "OutcomeUnknownError",
    "Query",
    "ReadReply",
    "Row",
    "Scan",
    "ServerError",
    "Snapshot",
    "Table",
    "Transaction",
    "Value",
    "WaybillError",
]

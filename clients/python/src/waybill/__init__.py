"""The typed client of the Waybill database. Start with `Client` and `Table`."""

from waybill.client import Client
from waybill.columns import Scale, Value
from waybill.errors import (
    ColumnTypeError,
    ConflictError,
    ConnectError,
    DisconnectedError,
    IneligibleNodeError,
    OutcomeUnknownError,
    PipelineError,
    ServerError,
    WaybillError,
)
from waybill.feed import (
    AddColumn,
    Change,
    ChangeFeed,
    CreateTable,
    Delete,
    DeleteRange,
    DropColumn,
    DropTable,
    Expire,
    FeedTransaction,
    Fill,
    Merge,
    Put,
    PutIfAbsent,
    RenameColumn,
)
from waybill.find import ColumnLists, Count, CountPage, Find, Page
from waybill.imports import Import
from waybill.indexes import Index
from waybill.query import Get, Query, ReadReply, Scan
from waybill.snapshot import Snapshot
from waybill.table import Key, Row, Table
from waybill.transaction import CommitResult, Comparison, Transaction
from waybill.users import Grant, User

__all__ = [
    "AddColumn",
    "Change",
    "ChangeFeed",
    "Client",
    "ColumnLists",
    "ColumnTypeError",
    "CommitResult",
    "Comparison",
    "ConflictError",
    "ConnectError",
    "Count",
    "CountPage",
    "CreateTable",
    "Delete",
    "DeleteRange",
    "DisconnectedError",
    "DropColumn",
    "DropTable",
    "Expire",
    "FeedTransaction",
    "Fill",
    "Find",
    "Get",
    "Grant",
    "Import",
    "Index",
    "IneligibleNodeError",
    "Key",
    "Merge",
    "OutcomeUnknownError",
    "Page",
    "PipelineError",
    "Put",
    "PutIfAbsent",
    "Query",
    "ReadReply",
    "RenameColumn",
    "Row",
    "Scale",
    "Scan",
    "ServerError",
    "Snapshot",
    "Table",
    "Transaction",
    "User",
    "Value",
    "WaybillError",
]

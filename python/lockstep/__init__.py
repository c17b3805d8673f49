"""The Python client of Lockstep. lockstep.parquet builds and writes from Parquet files."""

from lockstep._connection import read_controller_addresses, read_router_addresses
from lockstep.admin_client import AdminClient, AsyncAdminClient
from lockstep.build import build_version, get_default_shards
from lockstep.changes import AddVector, Change, Delete, Encoder, Put, Update, WriteResult
from lockstep.client import AsyncClient, Client
from lockstep.column_writes import write_columns
from lockstep.errors import (
    BuildError,
    BusyError,
    DeadlineExceededError,
    FailedPreconditionError,
    IndexFallbackWarning,
    InvalidArgumentError,
    LockstepError,
    NotFoundError,
    OverloadedError,
    UnavailableError,
    WriteError,
)
from lockstep.types import (
    AliasInfo,
    Answer,
    EpochInfo,
    GroupLimit,
    Item,
    ItemsAnswer,
    ItemState,
    MissingVectors,
    Range,
    TagFilter,
    Values,
    VersionInfo,
)
from lockstep.write_client import AsyncWriteClient, WriteClient

__all__ = [
    "AddVector",
    "AdminClient",
    "AliasInfo",
    "Answer",
    "AsyncAdminClient",
    "AsyncClient",
    "AsyncWriteClient",
    "BuildError",
    "BusyError",
    "Change",
    "Client",
    "DeadlineExceededError",
    "Delete",
    "Encoder",
    "EpochInfo",
    "FailedPreconditionError",
    "GroupLimit",
    "IndexFallbackWarning",
    "InvalidArgumentError",
    "Item",
    "ItemState",
    "ItemsAnswer",
    "LockstepError",
    "MissingVectors",
    "NotFoundError",
    "OverloadedError",
    "Put",
    "Range",
    "TagFilter",
    "UnavailableError",
    "Update",
    "Values",
    "VersionInfo",
    "WriteClient",
    "WriteError",
    "WriteResult",
    "build_version",
    "get_default_shards",
    "read_controller_addresses",
    "read_router_addresses",
    "write_columns",
]

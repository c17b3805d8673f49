"""The Python client of Lockstep. lockstep.parquet builds versions from Parquet files."""

from lockstep._connection import read_controller_addresses, read_router_addresses
from lockstep.admin_client import AdminClient, AsyncAdminClient
from lockstep.build import build_version, get_default_shards
from lockstep.client import AsyncClient, Client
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
)
from lockstep.types import Answer, EpochInfo, GroupLimit, Range, TagFilter, VersionInfo

__all__ = [
    "AdminClient",
    "Answer",
    "AsyncAdminClient",
    "AsyncClient",
    "BuildError",
    "BusyError",
    "Client",
    "DeadlineExceededError",
    "EpochInfo",
    "FailedPreconditionError",
    "GroupLimit",
    "IndexFallbackWarning",
    "InvalidArgumentError",
    "LockstepError",
    "NotFoundError",
    "OverloadedError",
    "Range",
    "TagFilter",
    "UnavailableError",
    "VersionInfo",
    "build_version",
    "get_default_shards",
    "read_controller_addresses",
    "read_router_addresses",
]

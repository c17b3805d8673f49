"""Errors that name the replacement of a removed keyword argument."""

import functools
from collections.abc import Callable
from typing import ParamSpec, TypeVar

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

_WRITE_REPLACEMENT = "change and delete items with lockstep.WriteClient or lockstep.write_columns"
_UPSERT_REPLACEMENT = "lockstep.WriteClient replaces upserts, and no rollout or rollback undoes it"
_REPLACEMENTS = {
    "upsert": _WRITE_REPLACEMENT,
    "delete_ids": _WRITE_REPLACEMENT,
    "max_merged_shards": _WRITE_REPLACEMENT,
    "discard_upserts": _UPSERT_REPLACEMENT,
    "past_upserts": _UPSERT_REPLACEMENT,
    "sharding": "shards are hashed, or given by shard_assignment",
}


def refuse_removed_parameters(
    function: Callable[Parameters, Result],
) -> Callable[Parameters, Result]:
    @functools.wraps(function)
    def call_function(*args: Parameters.args, **kwargs: Parameters.kwargs) -> Result:
        for name in kwargs:
            if name in _REPLACEMENTS:
                raise TypeError(f"the parameter {name} was removed; {_REPLACEMENTS[name]}")
        return function(*args, **kwargs)

    return call_function

"""The values that searches take and return."""

import enum
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lockstep._arrays import check_column


@dataclass(frozen=True, slots=True)
class Range:
    """Passes items whose numeric attribute is from min to max, both included.

    A bound is None, a number of any type, or a date or timestamp, which stands for its microseconds
    since 1970 as in an attribute.
    """

    attribute: str
    min: Any = None
    max: Any = None


@dataclass(frozen=True, slots=True)
class GroupLimit:
    """At most max_count hits have the same value of the attribute."""

    attribute: str
    max_count: int


def _make_reusable(values: Any, parameter: str) -> Any:
    """Returns a collection unchanged, and a tuple for an iterator, which can be read only once."""
    if values is None or isinstance(values, str | bytes | Mapping):
        raise TypeError(f"{parameter} is {values!r}; expected a sequence")
    check_column(values, parameter, is_ordered=False)
    return values if isinstance(values, Collection) else tuple(values)


@dataclass(frozen=True, slots=True)
class Values:
    """Passes items whose attribute has one of any_of, unless that is None, and none of none_of.

    A value is a string, a number, or a date or timestamp as in Range.
    """

    attribute: str
    any_of: Collection[Any] | None = None
    none_of: Collection[Any] = ()

    def __post_init__(self) -> None:
        object.__setattr__(self, "none_of", _make_reusable(self.none_of, "none_of"))
        if self.any_of is None:
            return
        object.__setattr__(self, "any_of", _make_reusable(self.any_of, "any_of"))
        if len(self.any_of) == 0:
            raise ValueError(f"any_of of attribute {self.attribute!r} is empty, so no item passes")


@dataclass(frozen=True, slots=True)
class TagFilter:
    """Conditions on the tags and attributes. An item must meet all of them."""

    all_of: Sequence[str] = ()
    # Empty is no condition.
    any_of: Sequence[str] = ()
    none_of: Sequence[str] = ()
    # An item needs a tag of each group. An empty group is an InvalidArgumentError.
    any_of_groups: Sequence[Sequence[str]] = ()
    ranges: Sequence[Range] = ()
    values: Sequence[Values] = ()

    def __post_init__(self) -> None:
        for name in ("all_of", "any_of", "none_of", "any_of_groups", "ranges", "values"):
            values = getattr(self, name)
            object.__setattr__(self, name, () if values is None else _make_reusable(values, name))
        groups = [_make_reusable(tags, "a group of any_of_groups") for tags in self.any_of_groups]
        if not all(isinstance(tags, Collection) for tags in self.any_of_groups):
            object.__setattr__(self, "any_of_groups", tuple(groups))
        for name, expected_type in (("ranges", Range), ("values", Values)):
            for condition in getattr(self, name):
                if not isinstance(condition, expected_type):
                    raise TypeError(
                        f"{name} holds {condition!r}; expected a {expected_type.__name__}"
                    )


@dataclass(frozen=True, slots=True, eq=False)
class Answer:
    """The top k of one version, best first. The arrays are read-only."""

    # int64 if the version has negative ids. With string ids, these are their hashes.
    ids: NDArray[np.uint64] | NDArray[np.int64]
    scores: NDArray[np.float32]
    # The cluster's epoch when the query was pinned.
    epoch: int
    version: str
    # Lower than epoch when the previous version answered.
    version_epoch: int
    space: str
    # Empty unless the request had allow_partial.
    missing_shards: tuple[int, ...]
    # Empty unless the version has string ids.
    string_ids: Sequence[str] = ()
    # Those of return_attributes. Strings come as a list, with None for a missing value. Numbers
    # come as an array, which is a masked array if a value is missing.
    attributes: Mapping[str, Any] = field(default_factory=dict)
    # The answer includes the writes up to this position.
    log_position: int = 0
    # The time since the leader last confirmed log_position as the end of the log.
    staleness_ms: int = 0


class ItemState(enum.Enum):
    LIVE = 1
    # Deleted, or never created.
    ABSENT = 2
    # On the blocklist, whether or not the item exists.
    BLOCKED = 3
    # The item exists, and has no vector in the version's space.
    MISSING_VECTOR = 4


@dataclass(frozen=True, slots=True, eq=False)
class Item:
    """An absent or blocked item has no vector, tags or attributes."""

    # As in the request.
    id: int | str
    state: ItemState
    # Read-only. None unless the item is live, and with omit_vectors.
    vector: NDArray[np.float32] | None
    # Ascending.
    tags: Sequence[str]
    # Those that have a value.
    attributes: Mapping[str, str | int | float]


@dataclass(frozen=True, slots=True, eq=False)
class ItemsAnswer:
    """The items of one version at one log position. The other fields are as in Answer."""

    # In the order of the request.
    items: Sequence[Item]
    epoch: int
    version: str
    version_epoch: int
    space: str
    log_position: int
    staleness_ms: int


@dataclass(frozen=True, slots=True)
class VersionInfo:
    version: str
    space: str
    dimension: int


@dataclass(frozen=True, slots=True)
class AliasInfo:
    """The versions of one alias, as in EpochInfo."""

    active: VersionInfo | None
    next: VersionInfo | None
    previous: VersionInfo | None


@dataclass(frozen=True, slots=True)
class EpochInfo:
    """active, next and previous are the versions of the alias "default"."""

    # 0 until the first activation.
    epoch: int
    active: VersionInfo | None
    # The version that a rollout is staging.
    next: VersionInfo | None
    # Set while the version that was active before is resident.
    previous: VersionInfo | None
    # The other aliases, by name.
    aliases: Mapping[str, AliasInfo] = field(default_factory=dict, hash=False)


@dataclass(frozen=True, slots=True)
class MissingVectors:
    # Integer ids are in decimal.
    ids: Sequence[str]
    # The list is complete up to this position. Pass it as AddVector.if_unchanged_since.
    log_position: int

"""The values that searches take and return."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray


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


@dataclass(frozen=True, slots=True)
class TagFilter:
    """Conditions on the tags and attributes given at build time. An item must meet all of them."""

    all_of: Sequence[str] = ()
    # Empty is no condition.
    any_of: Sequence[str] = ()
    none_of: Sequence[str] = ()
    # An item needs a tag of each group.
    any_of_groups: Sequence[Sequence[str]] = ()
    ranges: Sequence[Range] = ()

    def __post_init__(self) -> None:
        for tags in (self.all_of, self.any_of, self.none_of, *self.any_of_groups):
            if isinstance(tags, str):
                raise TypeError(f"expected a sequence of tags, got the string {tags!r}")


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


@dataclass(frozen=True, slots=True)
class VersionInfo:
    version: str
    space: str
    dimension: int


@dataclass(frozen=True, slots=True)
class EpochInfo:
    # 0 until the first activation.
    epoch: int
    active: VersionInfo | None
    # The version that a rollout is staging.
    next: VersionInfo | None
    # Set while the version that was active before is resident.
    previous: VersionInfo | None

"""The values that searches take and return."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray


@dataclass(frozen=True, slots=True)
class TagFilter:
    """Conditions on the tags given at build time. An item must meet all three."""

    all_of: Sequence[str] = ()
    # Empty is no condition.
    any_of: Sequence[str] = ()
    none_of: Sequence[str] = ()

    def __post_init__(self) -> None:
        for tags in (self.all_of, self.any_of, self.none_of):
            if isinstance(tags, str):
                raise TypeError(f"expected a sequence of tags, got the string {tags!r}")


@dataclass(frozen=True, slots=True, eq=False)
class Answer:
    """The top k of one version, best first. The arrays are read-only."""

    ids: NDArray[np.uint64]
    scores: NDArray[np.float32]
    # The cluster's epoch when the query was pinned.
    epoch: int
    version: str
    # Lower than epoch when the previous version answered.
    version_epoch: int
    space: str
    # Empty unless the request had allow_partial.
    missing_shards: tuple[int, ...]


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

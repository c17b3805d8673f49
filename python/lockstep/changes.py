"""The values that writes take and return."""

from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from lockstep._arrays import check_column, list_values

_NAME_LIST_FIELDS = ("tags", "clear_attributes", "clear_tag_fields", "remove_tags", "add_tags")


@dataclass(frozen=True, slots=True, eq=False)
class ItemChange:
    """The fields of the changes that can give vectors."""

    id: int | str
    # By space.
    vectors: Mapping[str, ArrayLike] = field(default_factory=dict)
    _: KW_ONLY
    # If not None, each encoder of the write computes a vector from it.
    content: Any = None
    # By space, the tags of the fields that its model derives.
    derived_tags: Mapping[str, Iterable[str]] = field(default_factory=dict)

    def __post_init__(self) -> None:
        # An iterator would be empty when the change is written again.
        for name in _NAME_LIST_FIELDS:
            if isinstance(names := getattr(self, name, None), Iterator):
                object.__setattr__(self, name, tuple(names))
        if self.derived_tags and isinstance(self.derived_tags, Mapping):
            derived_tags = {
                space: tuple(tags) if isinstance(tags, Iterator) else tags
                for space, tags in self.derived_tags.items()
            }
            object.__setattr__(self, "derived_tags", derived_tags)


@dataclass(frozen=True, slots=True, eq=False, kw_only=True)
class Put(ItemChange):
    """Creates or replaces an item. It has no vector in any other space afterwards."""

    tags: Iterable[str] = ()
    attributes: Mapping[str, Any] = field(default_factory=dict)


@dataclass(frozen=True, slots=True, eq=False, kw_only=True)
class Update(ItemChange):
    """Keeps what it does not name. With vectors, the item has none in any other space afterwards.

    It does nothing to an absent item, unless it has a vector and create_if_absent.
    """

    create_if_absent: bool = False
    # A missing value (None, NaN or "") keeps the stored one.
    attributes: Mapping[str, Any] = field(default_factory=dict)
    clear_attributes: Iterable[str] = ()
    # The next four apply in this order.
    clear_tags: bool = False
    clear_tag_fields: Iterable[str] = ()
    remove_tags: Iterable[str] = ()
    add_tags: Iterable[str] = ()


@dataclass(frozen=True, slots=True, eq=False, kw_only=True)
class AddVector(ItemChange):
    """Gives the vector of an item's current content in one more space, and keeps the others."""

    # The change fails alone if a Put or an Update after this log position gave the item vectors.
    if_unchanged_since: int | None = None


@dataclass(frozen=True, slots=True)
class Delete:
    id: int | str


Change = Put | Update | AddVector | Delete


@dataclass(frozen=True, slots=True)
class WriteResult:
    # A search with this min_log_position includes the changes.
    log_position: int
    # The producer's highest durable sequence.
    last_sequence: int
    # The message for each change that was not applied, by its index.
    errors: Mapping[int, str]
    # True if nothing was applied, because the sequence is not above the producer's last one and
    # the cluster has no record with which to compare the changes.
    skipped: bool = False


@dataclass(frozen=True, slots=True, eq=False)
class Encoder:
    """A model, the space that its vectors belong to, and the space's probe inputs.

    The probes are computed in the same call as the items, so they show which model really ran.
    """

    space: str
    # From a list of inputs to a matrix with a row for each. AsyncWriteClient also accepts a
    # coroutine function.
    encode: Callable[[list[Any]], ArrayLike | Awaitable[ArrayLike]]
    # At least 8 fixed inputs.
    probe_inputs: Sequence[Any]

    def encode_items(
        self, contents: Iterable[Any] = ()
    ) -> tuple[NDArray[np.float32], NDArray[np.float32]]:
        """Returns the vectors of contents and the probes, from one call of encode."""
        inputs = self._list_inputs(contents)
        return self._split_output(self.encode(inputs), len(inputs))

    def _list_inputs(self, contents: Iterable[Any]) -> list[Any]:
        check_column(self.probe_inputs, "probe_inputs", is_ordered=True)
        check_column(contents, "contents", is_ordered=True)
        return [*_list_rows(self.probe_inputs), *_list_rows(contents)]

    def _split_output(
        self, output: Any, input_count: int
    ) -> tuple[NDArray[np.float32], NDArray[np.float32]]:
        matrix = np.asarray(output, dtype=np.float32)
        if matrix.ndim != 2 or len(matrix) != input_count:
            raise ValueError(
                f"the encoder of space {self.space!r} returned shape {matrix.shape}; "
                f"expected a row for each of its {input_count} inputs"
            )
        return matrix[len(self.probe_inputs) :], matrix[: len(self.probe_inputs)]


def _list_rows(values: Iterable[Any]) -> list[Any]:
    """Keeps the rows of a NumPy array as arrays."""
    return list(values) if isinstance(values, np.ndarray) else list_values(values)

"""Conversion of changes to the messages of WriteService."""

from collections.abc import Iterable, Mapping
from typing import Any

from lockstep._arrays import check_column, convert_id, convert_scalar, convert_uint64, list_values
from lockstep._messages import (
    VectorsBySpace,
    convert_vectors,
    create_packed_classes,
    set_attribute_value,
)
from lockstep.changes import AddVector, Change, Delete, ItemChange, Put, Update
from lockstep.v1 import write_pb2

_CLASSES = create_packed_classes("lockstep.packed_write", write_pb2)
WriteRequest = _CLASSES["lockstep.packed_write.WriteRequest"]
ChangeMessage = _CLASSES["lockstep.packed_write.Change"]


def _list_strings(values: Iterable[str], parameter: str) -> list[str]:
    check_column(values, parameter, is_ordered=False)
    return list_values(values)


def _set_attributes(message: Any, attributes: Mapping[str, Any]) -> None:
    for name, given_value in attributes.items():
        value = convert_scalar(given_value)
        if value is None or value == "":
            continue
        set_attribute_value(message[name], name, value)


def _list_vectors(change: ItemChange, encoded_vectors: VectorsBySpace) -> list[dict[str, Any]]:
    if not isinstance(change.vectors, Mapping):
        kind = type(change.vectors).__name__
        raise TypeError(f"vectors is a {kind}; expected a mapping from space to vector")
    if change.content is not None and not encoded_vectors:
        raise ValueError("content is set, but the write has no encoders")
    if spaces := change.vectors.keys() & encoded_vectors.keys():
        raise ValueError(f"both vectors and an encoder give a vector in {sorted(spaces)}")
    vectors = convert_vectors(change.vectors, None, axis_count=1) | encoded_vectors
    if spaces := change.derived_tags.keys() - vectors.keys():
        raise ValueError(f"derived_tags has the spaces {sorted(spaces)}, which have no vector")
    return [
        {
            "space": space,
            "values": vector.tobytes(),
            "tags": _list_strings(change.derived_tags.get(space, ()), "derived_tags"),
        }
        for space, vector in vectors.items()
    ]


def convert_change(change: Change, encoded_vectors: VectorsBySpace) -> Any:
    """encoded_vectors holds the encoders' output for the content of change."""
    if not isinstance(change, Put | Update | AddVector | Delete):
        raise TypeError(f"expected a Put, an Update, an AddVector or a Delete, got {change!r:.60}")
    item_id = change.id if isinstance(change.id, str) else str(convert_id(change.id, "id"))
    message = _convert_operation(change, item_id, encoded_vectors)
    message.has_integer_id = not isinstance(change.id, str) and int(item_id) >= 2**63
    return message


def _convert_operation(change: Change, item_id: str, encoded_vectors: VectorsBySpace) -> Any:
    if isinstance(change, Delete):
        return ChangeMessage(delete={"id": item_id})
    vectors = _list_vectors(change, encoded_vectors)
    if isinstance(change, AddVector):
        if len(vectors) != 1:
            raise ValueError(f"AddVector has {len(vectors)} vectors; expected 1")
        message = ChangeMessage(add_vector={"id": item_id, "vector": vectors[0]})
        if change.if_unchanged_since is not None:
            position = convert_uint64(change.if_unchanged_since, "if_unchanged_since")
            message.add_vector.if_unchanged_since = position
        return message
    fields: dict[str, Any] = {"id": item_id, "vectors": vectors}
    if isinstance(change, Put):
        message = ChangeMessage(put=fields | {"tags": _list_strings(change.tags, "tags")})
        _set_attributes(message.put.attributes, change.attributes)
        return message
    for name in ("clear_attributes", "clear_tag_fields", "remove_tags", "add_tags"):
        fields[name] = _list_strings(getattr(change, name), name)
    fields |= {"create_if_absent": change.create_if_absent, "clear_tags": change.clear_tags}
    message = ChangeMessage(update=fields)
    _set_attributes(message.update.attributes, change.attributes)
    return message

"""Conversion between NumPy arrays and the messages of SearchService."""

import math
import numbers
import sys
from collections.abc import Iterable, Mapping, Sequence
from decimal import Decimal
from fractions import Fraction
from typing import Any

import numpy as np
from google.protobuf import descriptor_pb2, message_factory
from numpy.typing import ArrayLike, NDArray

from lockstep._arrays import Ids, convert_ids, convert_scalar, list_values
from lockstep.types import (
    AliasInfo,
    Answer,
    EpochInfo,
    Item,
    ItemsAnswer,
    ItemState,
    TagFilter,
    Values,
    VersionInfo,
)
from lockstep.v1 import search_pb2

Vectors = ArrayLike | Mapping[str, ArrayLike]
VectorsBySpace = dict[str, NDArray[np.float32]]


def create_packed_classes(package: str, module: Any) -> Mapping[str, Any]:
    """Returns the messages of a generated module with bytes in place of the long numeric arrays.

    Both have the same wire format, so arrays cross without a Python object per element.
    """
    field_type = descriptor_pb2.FieldDescriptorProto
    array_types = (
        field_type.TYPE_FLOAT,
        field_type.TYPE_FIXED64,
        field_type.TYPE_UINT64,
        field_type.TYPE_DOUBLE,
        field_type.TYPE_SFIXED64,
    )
    file = descriptor_pb2.FileDescriptorProto(
        name=package.replace(".", "/") + ".proto", package=package, syntax="proto3"
    )
    for source in (*module.DESCRIPTOR.dependencies, module.DESCRIPTOR):
        source_file = descriptor_pb2.FileDescriptorProto.FromString(source.serialized_pb)
        file.message_type.extend(source_file.message_type)
        file.enum_type.extend(source_file.enum_type)
    for message in file.message_type:
        for field in (field for scope in (message, *message.nested_type) for field in scope.field):
            if field.type_name:
                field.type_name = field.type_name.replace(".lockstep.v1.", f".{package}.")
            if field.label == field_type.LABEL_REPEATED and field.type in array_types:
                field.label = field_type.LABEL_OPTIONAL
                field.type = field_type.TYPE_BYTES
    return message_factory.GetMessages([file])


_CLASSES = create_packed_classes("lockstep.packed", search_pb2)
SearchRequest = _CLASSES["lockstep.packed.SearchRequest"]
SearchResponse = _CLASSES["lockstep.packed.SearchResponse"]
BatchSearchRequest = _CLASSES["lockstep.packed.BatchSearchRequest"]
BatchSearchResponse = _CLASSES["lockstep.packed.BatchSearchResponse"]
GetItemsRequest = _CLASSES["lockstep.packed.GetItemsRequest"]
GetItemsResponse = _CLASSES["lockstep.packed.GetItemsResponse"]


def convert_vectors(vectors: Vectors, space: str | None, axis_count: int) -> VectorsBySpace:
    """Returns little-endian float32 arrays with axis_count axes."""
    named_vectors: Mapping[str, ArrayLike]
    if isinstance(vectors, Mapping) and space is None:
        named_vectors = vectors
    elif not isinstance(vectors, Mapping) and space is not None:
        named_vectors = {space: vectors}
    else:
        raise TypeError("pass either an array and space=, or a mapping from space to array")
    try:
        arrays = {name: np.asarray(values, dtype="<f4") for name, values in named_vectors.items()}
    except OverflowError:
        raise ValueError("a vector has an integer that does not fit float32") from None
    for name, array in arrays.items():
        if array.ndim != axis_count:
            raise ValueError(
                f"the array in space {name!r} has shape {array.shape}; expected ndim={axis_count}"
            )
    return arrays


def encode_varints(values: NDArray[np.uint64]) -> bytes:
    """Returns a packed uint64 field. Every varint is padded to the width of the largest."""
    shifts = range(0, int(values.max(initial=1)).bit_length(), 7)
    groups = np.empty((len(values), len(shifts)), dtype=np.uint8)
    for column, shift in enumerate(shifts):
        groups[:, column] = values >> np.uint64(shift)
    groups |= 0x80
    groups[:, -1] &= 0x7F
    return groups.tobytes()


def set_exclusions(request: Any, exclude_ids: Ids) -> None:
    ids = convert_ids(exclude_ids, "exclude_ids")
    if isinstance(ids, list):
        request.exclude_string_ids.extend(ids)
        return
    if ids.dtype == np.int64:
        # As text, the router can tell a negative id from an unsigned one with the same bits.
        request.exclude_string_ids.extend(list(map(str, ids[ids < 0].tolist())))
        ids = ids[ids >= 0]
    request.exclude_ids = encode_varints(ids.view(np.uint64))


def _widen_number(number: Any) -> float:
    """A float32 or float16 fraction means the shortest decimal of its float32, such as 19.99."""
    if isinstance(number, np.float32 | np.float16) and not float(number).is_integer():
        return float(np.format_float_scientific(np.float32(number), unique=True))
    return float(number)


def _set_bound(message: Any, name: str, bound: Any) -> None:
    number = convert_scalar(bound)
    if number is None:
        raise ValueError(
            f"{name} of attribute {message.attribute!r} is {bound!r}; expected a number"
        )
    if isinstance(number, int) and abs(number) > sys.float_info.max:
        raise ValueError(f"{name} of attribute {message.attribute!r} does not fit float64")
    if 2**53 <= abs(float(number)) <= 2**63:
        exact = (
            Fraction(*number.as_integer_ratio())
            if isinstance(number, np.floating)
            else Fraction(number)
        )
        integer = math.ceil(exact) if name == "min" else math.floor(exact)
        if -(2**63) <= integer < 2**63:
            setattr(message, f"integer_{name}", integer)
            return
    setattr(message, name, _widen_number(number))


def set_attribute_value(message: Any, name: str, value: Any) -> None:
    """value is a result of convert_scalar."""
    if isinstance(value, Decimal) and 2**53 < abs(value) < 2**64 and value == int(value):
        # A float would round it.
        value = int(value)
    if isinstance(value, int) and -(2**63) <= value < 2**63:
        message.integer_value = int(value)
    elif isinstance(value, str | int):
        # A build also stores larger integers as strings.
        message.string_value = str(value)
    elif isinstance(value, numbers.Number):
        message.float_value = _widen_number(value)
    else:
        raise TypeError(
            f"attribute {name!r} is {value!r}; expected a string, a number or a timestamp"
        )


# Arrow calls float32 "float", and float16 "halffloat".
_NARROW_FLOAT_TYPES = ("float32", "float", "float[pyarrow]", "float16", "halffloat")


def _list_typed_values(values: Any) -> Iterable[Any]:
    """Like list_values, which would widen a float32 and give the nanoseconds of a datetime64."""
    if isinstance(values, np.ndarray) and values.dtype.kind == "M":
        return list(values)
    # Arrow has `type`.
    element_type = getattr(values, "dtype", getattr(values, "type", None))
    if str(element_type).lower() in _NARROW_FLOAT_TYPES:
        return [np.float32(v) if isinstance(v, float) else v for v in list_values(values)]
    return list_values(values)


def _add_value_condition(message: Any, condition: Values) -> None:
    if condition.any_of is None and len(condition.none_of) == 0:
        return
    encoded = message.values.add(attribute=condition.attribute)
    for field, values in ((encoded.any_of, condition.any_of), (encoded.none_of, condition.none_of)):
        for value in () if values is None else _list_typed_values(values):
            set_attribute_value(field.add(), condition.attribute, convert_scalar(value))


def set_filter(message: Any, filter: TagFilter) -> None:
    message.all_of.extend(filter.all_of)
    message.any_of.extend(filter.any_of)
    message.none_of.extend(filter.none_of)
    for tags in filter.any_of_groups:
        message.any_of_groups.add(tags=tags)
    for bounds in filter.ranges:
        encoded = message.ranges.add(attribute=bounds.attribute)
        for name, bound in (("min", bounds.min), ("max", bounds.max)):
            if bound is not None:
                _set_bound(encoded, name, bound)
    for condition in filter.values:
        _add_value_condition(message, condition)


def add_vectors(request: Any, vectors: VectorsBySpace) -> None:
    for space, vector in vectors.items():
        request.vectors.add(space=space, values=vector.tobytes())


def serialize_batch(template: Any, matrices: VectorsBySpace) -> bytes:
    """Returns a BatchSearchRequest with one copy of template for each row of the matrices."""
    row_counts = {space: len(matrix) for space, matrix in matrices.items()}
    if len(set(row_counts.values())) != 1:
        raise ValueError(f"expected the same row count in every space, got {row_counts}")
    batch = BatchSearchRequest()
    for rows in zip(*matrices.values(), strict=True):
        request = batch.requests.add()
        request.CopyFrom(template)
        add_vectors(request, dict(zip(matrices, rows, strict=True)))
    return bytes(batch.SerializeToString())


def _convert_attribute(values: Any) -> Any:
    for data, dtype in ((values.integers, "<i8"), (values.floats, "<f4"), (values.doubles, "<f8")):
        if data:
            array = np.frombuffer(data, dtype)
            if not values.missing_indexes:
                return array
            mask = np.zeros(len(array), bool)
            mask[values.missing_indexes[:]] = True
            return np.ma.masked_array(array, mask)
    strings = values.strings[:]
    for index in values.missing_indexes:
        strings[index] = None
    return strings


def convert_response(response: Any) -> Answer:
    return Answer(
        np.frombuffer(
            response.ids, "<i8" if response.id_type == search_pb2.ID_TYPE_SIGNED else "<u8"
        ),
        np.frombuffer(response.scores, dtype="<f4"),
        response.epoch,
        response.version,
        response.version_epoch,
        response.space,
        tuple(response.missing_shards),
        response.string_ids[:],
        {values.attribute: _convert_attribute(values) for values in response.attributes},
        response.log_position,
        response.staleness_ms,
    )


def _convert_item(item_id: int | str, item: Any) -> Item:
    attributes = item.attributes
    values = ((name, attributes[name]) for name in attributes)
    return Item(
        item_id,
        ItemState(item.state),
        np.frombuffer(data, "<f4") if (data := item.vector) else None,
        item.tags[:],
        {name: getattr(value, value.WhichOneof("value")) for name, value in values},
    )


def parse_items(ids: Sequence[int | str], payload: bytes) -> ItemsAnswer:
    response = GetItemsResponse.FromString(payload)
    return ItemsAnswer(
        list(map(_convert_item, ids, response.items)),
        response.epoch,
        response.version,
        response.version_epoch,
        response.space,
        response.log_position,
        response.staleness_ms,
    )


def _convert_versions(message: search_pb2.EpochInfo | search_pb2.AliasInfo) -> AliasInfo:
    active, upcoming, previous = (
        VersionInfo(entry.version, entry.space, entry.dimension) if entry.version else None
        for entry in (message.active, message.next, message.previous)
    )
    return AliasInfo(active, upcoming, previous)


def parse_epoch_info(payload: bytes) -> EpochInfo:
    message = search_pb2.EpochInfo.FromString(payload)
    default = _convert_versions(message)
    aliases = {
        entry.alias: _convert_versions(entry)
        for entry in message.aliases
        if entry.alias != "default"
    }
    return EpochInfo(message.epoch, default.active, default.next, default.previous, aliases)

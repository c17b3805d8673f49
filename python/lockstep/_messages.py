"""Conversion between NumPy arrays and the messages of SearchService."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from google.protobuf import descriptor_pb2, message_factory
from numpy.typing import ArrayLike, NDArray

from lockstep.types import Answer, EpochInfo, VersionInfo
from lockstep.v1 import search_pb2

Vectors = ArrayLike | Mapping[str, ArrayLike]
VectorsBySpace = dict[str, NDArray[np.float32]]


def _create_packed_classes() -> Mapping[str, Any]:
    """Returns the messages of search.proto with bytes in place of the long numeric arrays.

    Both have the same wire format, so arrays cross without a Python object per element.
    """
    field_type = descriptor_pb2.FieldDescriptorProto
    array_types = (field_type.TYPE_FLOAT, field_type.TYPE_FIXED64, field_type.TYPE_UINT64)
    file = descriptor_pb2.FileDescriptorProto.FromString(search_pb2.DESCRIPTOR.serialized_pb)
    file.name = "lockstep/packed/search.proto"
    file.package = "lockstep.packed"
    del file.service[:]
    for message in file.message_type:
        for field in message.field:
            if field.type_name:
                field.type_name = field.type_name.replace(".lockstep.v1.", ".lockstep.packed.")
            if field.label == field_type.LABEL_REPEATED and field.type in array_types:
                field.label = field_type.LABEL_OPTIONAL
                field.type = field_type.TYPE_BYTES
    return message_factory.GetMessages([file])


_CLASSES = _create_packed_classes()
SearchRequest = _CLASSES["lockstep.packed.SearchRequest"]
SearchResponse = _CLASSES["lockstep.packed.SearchResponse"]
BatchSearchRequest = _CLASSES["lockstep.packed.BatchSearchRequest"]
BatchSearchResponse = _CLASSES["lockstep.packed.BatchSearchResponse"]


def convert_vectors(vectors: Vectors, space: str | None, axis_count: int) -> VectorsBySpace:
    """Returns little-endian float32 arrays with axis_count axes."""
    named_vectors: Mapping[str, ArrayLike]
    if isinstance(vectors, Mapping) and space is None:
        named_vectors = vectors
    elif not isinstance(vectors, Mapping) and space is not None:
        named_vectors = {space: vectors}
    else:
        raise TypeError("pass either an array and space=, or a mapping from space to array")
    arrays = {name: np.asarray(values, dtype="<f4") for name, values in named_vectors.items()}
    for name, array in arrays.items():
        if array.ndim != axis_count:
            raise ValueError(
                f"the array in space {name!r} has shape {array.shape}; expected {axis_count} axes"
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


def convert_response(response: Any) -> Answer:
    return Answer(
        np.frombuffer(response.ids, dtype="<u8"),
        np.frombuffer(response.scores, dtype="<f4"),
        response.epoch,
        response.version,
        response.version_epoch,
        response.space,
        tuple(response.missing_shards),
    )


def parse_batch(payload: bytes) -> list[Answer]:
    return list(map(convert_response, BatchSearchResponse.FromString(payload).responses))


def parse_epoch_info(payload: bytes) -> EpochInfo:
    message = search_pb2.EpochInfo.FromString(payload)
    active, upcoming, previous = (
        VersionInfo(entry.version, entry.space, entry.dimension) if entry.version else None
        for entry in (message.active, message.next, message.previous)
    )
    return EpochInfo(message.epoch, active, upcoming, previous)

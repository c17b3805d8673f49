from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class BatchSearchRequest(_message.Message):
    __slots__ = ["requests"]
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    requests: _containers.RepeatedCompositeFieldContainer[SearchRequest]
    def __init__(self, requests: _Optional[_Iterable[_Union[SearchRequest, _Mapping]]] = ...) -> None: ...

class BatchSearchResponse(_message.Message):
    __slots__ = ["responses"]
    RESPONSES_FIELD_NUMBER: _ClassVar[int]
    responses: _containers.RepeatedCompositeFieldContainer[SearchResponse]
    def __init__(self, responses: _Optional[_Iterable[_Union[SearchResponse, _Mapping]]] = ...) -> None: ...

class EpochInfo(_message.Message):
    __slots__ = ["active", "epoch", "next", "previous"]
    ACTIVE_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_FIELD_NUMBER: _ClassVar[int]
    active: VersionInfo
    epoch: int
    next: VersionInfo
    previous: VersionInfo
    def __init__(self, epoch: _Optional[int] = ..., active: _Optional[_Union[VersionInfo, _Mapping]] = ..., next: _Optional[_Union[VersionInfo, _Mapping]] = ..., previous: _Optional[_Union[VersionInfo, _Mapping]] = ...) -> None: ...

class GetEpochRequest(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class QueryVector(_message.Message):
    __slots__ = ["space", "values"]
    SPACE_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    space: str
    values: _containers.RepeatedScalarFieldContainer[float]
    def __init__(self, space: _Optional[str] = ..., values: _Optional[_Iterable[float]] = ...) -> None: ...

class SearchRequest(_message.Message):
    __slots__ = ["allow_partial", "exclude_ids", "filter", "item_id", "k", "min_epoch", "timeout_ms", "vectors"]
    ALLOW_PARTIAL_FIELD_NUMBER: _ClassVar[int]
    EXCLUDE_IDS_FIELD_NUMBER: _ClassVar[int]
    FILTER_FIELD_NUMBER: _ClassVar[int]
    ITEM_ID_FIELD_NUMBER: _ClassVar[int]
    K_FIELD_NUMBER: _ClassVar[int]
    MIN_EPOCH_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    VECTORS_FIELD_NUMBER: _ClassVar[int]
    allow_partial: bool
    exclude_ids: _containers.RepeatedScalarFieldContainer[int]
    filter: TagFilter
    item_id: int
    k: int
    min_epoch: int
    timeout_ms: int
    vectors: _containers.RepeatedCompositeFieldContainer[QueryVector]
    def __init__(self, vectors: _Optional[_Iterable[_Union[QueryVector, _Mapping]]] = ..., k: _Optional[int] = ..., min_epoch: _Optional[int] = ..., timeout_ms: _Optional[int] = ..., allow_partial: bool = ..., exclude_ids: _Optional[_Iterable[int]] = ..., item_id: _Optional[int] = ..., filter: _Optional[_Union[TagFilter, _Mapping]] = ...) -> None: ...

class SearchResponse(_message.Message):
    __slots__ = ["epoch", "ids", "missing_shards", "scores", "space", "version", "version_epoch"]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    MISSING_SHARDS_FIELD_NUMBER: _ClassVar[int]
    SCORES_FIELD_NUMBER: _ClassVar[int]
    SPACE_FIELD_NUMBER: _ClassVar[int]
    VERSION_EPOCH_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    ids: _containers.RepeatedScalarFieldContainer[int]
    missing_shards: _containers.RepeatedScalarFieldContainer[int]
    scores: _containers.RepeatedScalarFieldContainer[float]
    space: str
    version: str
    version_epoch: int
    def __init__(self, ids: _Optional[_Iterable[int]] = ..., scores: _Optional[_Iterable[float]] = ..., epoch: _Optional[int] = ..., version: _Optional[str] = ..., version_epoch: _Optional[int] = ..., space: _Optional[str] = ..., missing_shards: _Optional[_Iterable[int]] = ...) -> None: ...

class TagFilter(_message.Message):
    __slots__ = ["all_of", "any_of", "none_of"]
    ALL_OF_FIELD_NUMBER: _ClassVar[int]
    ANY_OF_FIELD_NUMBER: _ClassVar[int]
    NONE_OF_FIELD_NUMBER: _ClassVar[int]
    all_of: _containers.RepeatedScalarFieldContainer[str]
    any_of: _containers.RepeatedScalarFieldContainer[str]
    none_of: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, all_of: _Optional[_Iterable[str]] = ..., any_of: _Optional[_Iterable[str]] = ..., none_of: _Optional[_Iterable[str]] = ...) -> None: ...

class VersionInfo(_message.Message):
    __slots__ = ["dimension", "space", "version"]
    DIMENSION_FIELD_NUMBER: _ClassVar[int]
    SPACE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    dimension: int
    space: str
    version: str
    def __init__(self, version: _Optional[str] = ..., space: _Optional[str] = ..., dimension: _Optional[int] = ...) -> None: ...

class WatchEpochRequest(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

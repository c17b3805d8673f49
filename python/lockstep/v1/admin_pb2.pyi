from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor
REPLICA_STATE_DRAINING: ReplicaState
REPLICA_STATE_FETCHING: ReplicaState
REPLICA_STATE_LOADING: ReplicaState
REPLICA_STATE_SERVING: ReplicaState
REPLICA_STATE_UNSPECIFIED: ReplicaState
REPLICA_STATE_WARMING: ReplicaState
ROLLOUT_PHASE_ABORTED: RolloutPhase
ROLLOUT_PHASE_ACTIVE: RolloutPhase
ROLLOUT_PHASE_COMPLETE: RolloutPhase
ROLLOUT_PHASE_REJECTED: RolloutPhase
ROLLOUT_PHASE_STAGED: RolloutPhase
ROLLOUT_PHASE_STAGING: RolloutPhase
ROLLOUT_PHASE_UNSPECIFIED: RolloutPhase
ROLLOUT_PHASE_VALIDATING: RolloutPhase

class Activation(_message.Message):
    __slots__ = ["epoch", "rollback", "space", "time_ms", "version"]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    ROLLBACK_FIELD_NUMBER: _ClassVar[int]
    SPACE_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    rollback: bool
    space: str
    time_ms: int
    version: str
    def __init__(self, epoch: _Optional[int] = ..., version: _Optional[str] = ..., space: _Optional[str] = ..., time_ms: _Optional[int] = ..., rollback: bool = ...) -> None: ...

class ClusterStatus(_message.Message):
    __slots__ = ["active", "blocked_id_count", "cluster_id", "epoch", "fallback_qps", "history", "leader", "min_replicas", "next", "nodes", "peak_qps", "previous", "query_qps", "replicas", "rollout", "routers", "table_number", "warnings"]
    ACTIVE_FIELD_NUMBER: _ClassVar[int]
    BLOCKED_ID_COUNT_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    FALLBACK_QPS_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    MIN_REPLICAS_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    PEAK_QPS_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_FIELD_NUMBER: _ClassVar[int]
    QUERY_QPS_FIELD_NUMBER: _ClassVar[int]
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    ROLLOUT_FIELD_NUMBER: _ClassVar[int]
    ROUTERS_FIELD_NUMBER: _ClassVar[int]
    TABLE_NUMBER_FIELD_NUMBER: _ClassVar[int]
    WARNINGS_FIELD_NUMBER: _ClassVar[int]
    active: VersionStatus
    blocked_id_count: int
    cluster_id: str
    epoch: int
    fallback_qps: float
    history: _containers.RepeatedCompositeFieldContainer[Activation]
    leader: str
    min_replicas: int
    next: VersionStatus
    nodes: _containers.RepeatedCompositeFieldContainer[NodeStatus]
    peak_qps: float
    previous: VersionStatus
    query_qps: float
    replicas: int
    rollout: Rollout
    routers: _containers.RepeatedCompositeFieldContainer[RouterStatus]
    table_number: int
    warnings: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, epoch: _Optional[int] = ..., active: _Optional[_Union[VersionStatus, _Mapping]] = ..., previous: _Optional[_Union[VersionStatus, _Mapping]] = ..., next: _Optional[_Union[VersionStatus, _Mapping]] = ..., rollout: _Optional[_Union[Rollout, _Mapping]] = ..., nodes: _Optional[_Iterable[_Union[NodeStatus, _Mapping]]] = ..., routers: _Optional[_Iterable[_Union[RouterStatus, _Mapping]]] = ..., history: _Optional[_Iterable[_Union[Activation, _Mapping]]] = ..., blocked_id_count: _Optional[int] = ..., query_qps: _Optional[float] = ..., fallback_qps: _Optional[float] = ..., peak_qps: _Optional[float] = ..., cluster_id: _Optional[str] = ..., leader: _Optional[str] = ..., table_number: _Optional[int] = ..., replicas: _Optional[int] = ..., min_replicas: _Optional[int] = ..., warnings: _Optional[_Iterable[str]] = ...) -> None: ...

class CommandHeader(_message.Message):
    __slots__ = ["expected_epoch", "request_id"]
    EXPECTED_EPOCH_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    expected_epoch: int
    request_id: str
    def __init__(self, request_id: _Optional[str] = ..., expected_epoch: _Optional[int] = ...) -> None: ...

class CommandResponse(_message.Message):
    __slots__ = ["rollout_id"]
    ROLLOUT_ID_FIELD_NUMBER: _ClassVar[int]
    rollout_id: int
    def __init__(self, rollout_id: _Optional[int] = ...) -> None: ...

class GetStatusRequest(_message.Message):
    __slots__ = ["omit_replicas"]
    OMIT_REPLICAS_FIELD_NUMBER: _ClassVar[int]
    omit_replicas: bool
    def __init__(self, omit_replicas: bool = ...) -> None: ...

class ListBlocklistRequest(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class ListBlocklistResponse(_message.Message):
    __slots__ = ["ids"]
    IDS_FIELD_NUMBER: _ClassVar[int]
    ids: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, ids: _Optional[_Iterable[int]] = ...) -> None: ...

class ListReferencesRequest(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class ListReferencesResponse(_message.Message):
    __slots__ = ["blob_digests", "versions"]
    BLOB_DIGESTS_FIELD_NUMBER: _ClassVar[int]
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    blob_digests: _containers.RepeatedScalarFieldContainer[str]
    versions: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, versions: _Optional[_Iterable[str]] = ..., blob_digests: _Optional[_Iterable[str]] = ...) -> None: ...

class NodeRequest(_message.Message):
    __slots__ = ["header", "node"]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    header: CommandHeader
    node: str
    def __init__(self, header: _Optional[_Union[CommandHeader, _Mapping]] = ..., node: _Optional[str] = ...) -> None: ...

class NodeStatus(_message.Message):
    __slots__ = ["draining", "fetched_segment_count", "index_bytes", "index_memory_limit_bytes", "live", "name", "peak_index_bytes", "replicas", "resident_set_bytes", "zone"]
    DRAINING_FIELD_NUMBER: _ClassVar[int]
    FETCHED_SEGMENT_COUNT_FIELD_NUMBER: _ClassVar[int]
    INDEX_BYTES_FIELD_NUMBER: _ClassVar[int]
    INDEX_MEMORY_LIMIT_BYTES_FIELD_NUMBER: _ClassVar[int]
    LIVE_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    PEAK_INDEX_BYTES_FIELD_NUMBER: _ClassVar[int]
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    RESIDENT_SET_BYTES_FIELD_NUMBER: _ClassVar[int]
    ZONE_FIELD_NUMBER: _ClassVar[int]
    draining: bool
    fetched_segment_count: int
    index_bytes: int
    index_memory_limit_bytes: int
    live: bool
    name: str
    peak_index_bytes: int
    replicas: _containers.RepeatedCompositeFieldContainer[ReplicaStatus]
    resident_set_bytes: int
    zone: str
    def __init__(self, name: _Optional[str] = ..., zone: _Optional[str] = ..., live: bool = ..., draining: bool = ..., index_memory_limit_bytes: _Optional[int] = ..., index_bytes: _Optional[int] = ..., peak_index_bytes: _Optional[int] = ..., resident_set_bytes: _Optional[int] = ..., fetched_segment_count: _Optional[int] = ..., replicas: _Optional[_Iterable[_Union[ReplicaStatus, _Mapping]]] = ...) -> None: ...

class PlannedNode(_message.Message):
    __slots__ = ["final_index_bytes", "index_bytes", "index_memory_limit_bytes", "name", "peak_index_bytes"]
    FINAL_INDEX_BYTES_FIELD_NUMBER: _ClassVar[int]
    INDEX_BYTES_FIELD_NUMBER: _ClassVar[int]
    INDEX_MEMORY_LIMIT_BYTES_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    PEAK_INDEX_BYTES_FIELD_NUMBER: _ClassVar[int]
    final_index_bytes: int
    index_bytes: int
    index_memory_limit_bytes: int
    name: str
    peak_index_bytes: int
    def __init__(self, name: _Optional[str] = ..., index_memory_limit_bytes: _Optional[int] = ..., index_bytes: _Optional[int] = ..., peak_index_bytes: _Optional[int] = ..., final_index_bytes: _Optional[int] = ...) -> None: ...

class PlannedWave(_message.Message):
    __slots__ = ["after_activation", "loaded_bytes", "loaded_replica_count", "unloaded_replica_count"]
    AFTER_ACTIVATION_FIELD_NUMBER: _ClassVar[int]
    LOADED_BYTES_FIELD_NUMBER: _ClassVar[int]
    LOADED_REPLICA_COUNT_FIELD_NUMBER: _ClassVar[int]
    UNLOADED_REPLICA_COUNT_FIELD_NUMBER: _ClassVar[int]
    after_activation: bool
    loaded_bytes: int
    loaded_replica_count: int
    unloaded_replica_count: int
    def __init__(self, unloaded_replica_count: _Optional[int] = ..., loaded_replica_count: _Optional[int] = ..., loaded_bytes: _Optional[int] = ..., after_activation: bool = ...) -> None: ...

class RecallStatus(_message.Message):
    __slots__ = ["first_percentile", "mean", "target", "worst_shard"]
    FIRST_PERCENTILE_FIELD_NUMBER: _ClassVar[int]
    MEAN_FIELD_NUMBER: _ClassVar[int]
    TARGET_FIELD_NUMBER: _ClassVar[int]
    WORST_SHARD_FIELD_NUMBER: _ClassVar[int]
    first_percentile: float
    mean: float
    target: float
    worst_shard: float
    def __init__(self, target: _Optional[float] = ..., mean: _Optional[float] = ..., first_percentile: _Optional[float] = ..., worst_shard: _Optional[float] = ...) -> None: ...

class ReplicaStatus(_message.Message):
    __slots__ = ["error", "shard", "state", "version"]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    error: str
    shard: int
    state: ReplicaState
    version: str
    def __init__(self, version: _Optional[str] = ..., shard: _Optional[int] = ..., state: _Optional[_Union[ReplicaState, str]] = ..., error: _Optional[str] = ...) -> None: ...

class Rollout(_message.Message):
    __slots__ = ["epoch", "id", "options", "phase", "planned_replica_count", "reason", "rollback", "start_time_ms", "version", "waiting_for", "warm_replica_count"]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    PHASE_FIELD_NUMBER: _ClassVar[int]
    PLANNED_REPLICA_COUNT_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    ROLLBACK_FIELD_NUMBER: _ClassVar[int]
    START_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    WAITING_FOR_FIELD_NUMBER: _ClassVar[int]
    WARM_REPLICA_COUNT_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    id: int
    options: RolloutOptions
    phase: RolloutPhase
    planned_replica_count: int
    reason: str
    rollback: bool
    start_time_ms: int
    version: str
    waiting_for: str
    warm_replica_count: int
    def __init__(self, id: _Optional[int] = ..., version: _Optional[str] = ..., phase: _Optional[_Union[RolloutPhase, str]] = ..., waiting_for: _Optional[str] = ..., reason: _Optional[str] = ..., options: _Optional[_Union[RolloutOptions, _Mapping]] = ..., rollback: bool = ..., epoch: _Optional[int] = ..., start_time_ms: _Optional[int] = ..., warm_replica_count: _Optional[int] = ..., planned_replica_count: _Optional[int] = ...) -> None: ...

class RolloutOptions(_message.Message):
    __slots__ = ["force", "hold", "max_retain_ms", "retain_ms"]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    HOLD_FIELD_NUMBER: _ClassVar[int]
    MAX_RETAIN_MS_FIELD_NUMBER: _ClassVar[int]
    RETAIN_MS_FIELD_NUMBER: _ClassVar[int]
    force: bool
    hold: bool
    max_retain_ms: int
    retain_ms: int
    def __init__(self, hold: bool = ..., force: bool = ..., retain_ms: _Optional[int] = ..., max_retain_ms: _Optional[int] = ...) -> None: ...

class RolloutPlan(_message.Message):
    __slots__ = ["changed_segment_count", "nodes", "shard_count", "version", "waves"]
    CHANGED_SEGMENT_COUNT_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    WAVES_FIELD_NUMBER: _ClassVar[int]
    changed_segment_count: int
    nodes: _containers.RepeatedCompositeFieldContainer[PlannedNode]
    shard_count: int
    version: str
    waves: _containers.RepeatedCompositeFieldContainer[PlannedWave]
    def __init__(self, version: _Optional[str] = ..., shard_count: _Optional[int] = ..., changed_segment_count: _Optional[int] = ..., waves: _Optional[_Iterable[_Union[PlannedWave, _Mapping]]] = ..., nodes: _Optional[_Iterable[_Union[PlannedNode, _Mapping]]] = ...) -> None: ...

class RouterStatus(_message.Message):
    __slots__ = ["blocklist_confirmed", "epoch_confirmed", "fallback_qps", "grpc_address", "name", "p99_ms", "query_qps"]
    BLOCKLIST_CONFIRMED_FIELD_NUMBER: _ClassVar[int]
    EPOCH_CONFIRMED_FIELD_NUMBER: _ClassVar[int]
    FALLBACK_QPS_FIELD_NUMBER: _ClassVar[int]
    GRPC_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    P99_MS_FIELD_NUMBER: _ClassVar[int]
    QUERY_QPS_FIELD_NUMBER: _ClassVar[int]
    blocklist_confirmed: bool
    epoch_confirmed: bool
    fallback_qps: float
    grpc_address: str
    name: str
    p99_ms: float
    query_qps: float
    def __init__(self, name: _Optional[str] = ..., grpc_address: _Optional[str] = ..., epoch_confirmed: bool = ..., blocklist_confirmed: bool = ..., query_qps: _Optional[float] = ..., fallback_qps: _Optional[float] = ..., p99_ms: _Optional[float] = ...) -> None: ...

class StartRolloutRequest(_message.Message):
    __slots__ = ["header", "options", "version"]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    header: CommandHeader
    options: RolloutOptions
    version: str
    def __init__(self, header: _Optional[_Union[CommandHeader, _Mapping]] = ..., version: _Optional[str] = ..., options: _Optional[_Union[RolloutOptions, _Mapping]] = ...) -> None: ...

class UpdateBlocklistRequest(_message.Message):
    __slots__ = ["added_ids", "header", "removed_ids"]
    ADDED_IDS_FIELD_NUMBER: _ClassVar[int]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    REMOVED_IDS_FIELD_NUMBER: _ClassVar[int]
    added_ids: _containers.RepeatedScalarFieldContainer[int]
    header: CommandHeader
    removed_ids: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, header: _Optional[_Union[CommandHeader, _Mapping]] = ..., added_ids: _Optional[_Iterable[int]] = ..., removed_ids: _Optional[_Iterable[int]] = ...) -> None: ...

class UpdateBlocklistResponse(_message.Message):
    __slots__ = ["blocked_id_count"]
    BLOCKED_ID_COUNT_FIELD_NUMBER: _ClassVar[int]
    blocked_id_count: int
    def __init__(self, blocked_id_count: _Optional[int] = ...) -> None: ...

class VersionStatus(_message.Message):
    __slots__ = ["activation_epoch", "dimension", "index_bytes", "index_type", "item_count", "metric", "min_serving_replica_count", "recall", "shard_count", "space", "version"]
    ACTIVATION_EPOCH_FIELD_NUMBER: _ClassVar[int]
    DIMENSION_FIELD_NUMBER: _ClassVar[int]
    INDEX_BYTES_FIELD_NUMBER: _ClassVar[int]
    INDEX_TYPE_FIELD_NUMBER: _ClassVar[int]
    ITEM_COUNT_FIELD_NUMBER: _ClassVar[int]
    METRIC_FIELD_NUMBER: _ClassVar[int]
    MIN_SERVING_REPLICA_COUNT_FIELD_NUMBER: _ClassVar[int]
    RECALL_FIELD_NUMBER: _ClassVar[int]
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    SPACE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    activation_epoch: int
    dimension: int
    index_bytes: int
    index_type: str
    item_count: int
    metric: str
    min_serving_replica_count: int
    recall: RecallStatus
    shard_count: int
    space: str
    version: str
    def __init__(self, version: _Optional[str] = ..., space: _Optional[str] = ..., dimension: _Optional[int] = ..., shard_count: _Optional[int] = ..., item_count: _Optional[int] = ..., metric: _Optional[str] = ..., index_type: _Optional[str] = ..., index_bytes: _Optional[int] = ..., recall: _Optional[_Union[RecallStatus, _Mapping]] = ..., activation_epoch: _Optional[int] = ..., min_serving_replica_count: _Optional[int] = ...) -> None: ...

class WaitForRolloutRequest(_message.Message):
    __slots__ = ["phase", "rollout_id", "timeout_ms"]
    PHASE_FIELD_NUMBER: _ClassVar[int]
    ROLLOUT_ID_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    phase: RolloutPhase
    rollout_id: int
    timeout_ms: int
    def __init__(self, rollout_id: _Optional[int] = ..., phase: _Optional[_Union[RolloutPhase, str]] = ..., timeout_ms: _Optional[int] = ...) -> None: ...

class WaitForRolloutResponse(_message.Message):
    __slots__ = ["reached", "rollout"]
    REACHED_FIELD_NUMBER: _ClassVar[int]
    ROLLOUT_FIELD_NUMBER: _ClassVar[int]
    reached: bool
    rollout: Rollout
    def __init__(self, rollout: _Optional[_Union[Rollout, _Mapping]] = ..., reached: bool = ...) -> None: ...

class RolloutPhase(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class ReplicaState(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

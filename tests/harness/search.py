"""Search requests to one router, without retries, so that tests see every failure."""

from dataclasses import dataclass, field

import grpc
import numpy as np
from google.protobuf import json_format
from lockstep.v1 import search_pb2

from harness.catalog import DEFAULT_SPACE

# Long, because tests share their cores. A test of deadlines passes its own timeout_ms.
DEFAULT_TIMEOUT_MS = 10_000


@dataclass(frozen=True)
class Answer:
    ids: list
    scores: list
    epoch: int
    version: str
    version_epoch: int
    space: str
    missing_shards: list
    log_position: int = field(default=0, compare=False)
    staleness_ms: int = field(default=0, compare=False)


class SearchError(Exception):
    """code is a gRPC status name, such as "UNAVAILABLE". http_status is None for gRPC."""

    def __init__(self, code, message, http_status=None):
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message
        self.http_status = http_status


def make_request(query=None, k=10, space=DEFAULT_SPACE, **fields):
    """query is a vector in space, a dict of vectors by space, or None with item_id."""
    vectors = query if isinstance(query, dict) else {} if query is None else {space: query}
    return search_pb2.SearchRequest(
        vectors=[
            {"space": name, "values": np.asarray(values).tolist()}
            for name, values in vectors.items()
        ],
        k=k,
        **({"timeout_ms": DEFAULT_TIMEOUT_MS} | fields),
    )


def convert_response(response):
    return Answer(
        list(response.ids),
        list(response.scores),
        response.epoch,
        response.version,
        response.version_epoch,
        response.space,
        list(response.missing_shards),
        response.log_position,
        response.staleness_ms,
    )


def call_search_service(router, method_name, request, token=None):
    """Calls a unary method of SearchService on the Process router."""
    method = search_pb2.DESCRIPTOR.services_by_name["SearchService"].methods_by_name[method_name]
    call = router.get_channel().unary_unary(
        f"/lockstep.v1.SearchService/{method_name}",
        request_serializer=type(request).SerializeToString,
        response_deserializer=getattr(search_pb2, method.output_type.name).FromString,
    )
    try:
        metadata = [("authorization", f"Bearer {token}")] if token else []
        return call(request, timeout=3 * DEFAULT_TIMEOUT_MS / 1000, metadata=metadata)
    except grpc.RpcError as error:
        raise SearchError(error.code().name, error.details()) from None


def search_over_grpc(router, request, token=None):
    return convert_response(call_search_service(router, "Search", request, token))


def search_over_http(router, request, token=None):
    body = json_format.MessageToDict(request, preserving_proto_field_name=True)
    response = router.request_http("POST", "/v1/search", token=token, json=body)
    if response.status_code != 200:
        error = response.json()
        raise SearchError(error["code"], error["message"], response.status_code)
    return convert_response(json_format.Parse(response.text, search_pb2.SearchResponse()))

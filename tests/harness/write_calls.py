"""Write requests to one router, without retries, so that tests see every failure."""

import grpc
from google.protobuf import json_format
from lockstep.v1 import write_pb2

from harness.search import SearchError


def convert_request(body):
    """Returns the WriteRequest for a body of POST /v1/write."""
    field_names = {str: "string_value", int: "integer_value", float: "float_value"}

    def convert_operation(fields):
        attributes = {
            name: {field_names[type(value)]: value}
            for name, value in fields.get("attributes", {}).items()
        }
        return (
            fields | {"id": str(fields["id"])} | ({"attributes": attributes} if attributes else {})
        )

    changes = [
        {name: convert_operation(fields) for name, fields in change.items()}
        for change in body.get("changes", [])
    ]
    return json_format.ParseDict(body | {"changes": changes}, write_pb2.WriteRequest())


def send_write(router, body, transport="http", token=None, timeout_s=60):
    """Returns the WriteResponse to body, the JSON of a request, or raises SearchError."""
    if transport == "http":
        response = router.request_http("POST", "/v1/write", token, json=body, timeout=timeout_s)
        if response.status_code != 200:
            error = response.json()
            raise SearchError(error["code"], error["message"], response.status_code)
        return json_format.Parse(response.text, write_pb2.WriteResponse())
    call = router.get_channel().unary_unary(
        "/lockstep.v1.WriteService/Write",
        request_serializer=write_pb2.WriteRequest.SerializeToString,
        response_deserializer=write_pb2.WriteResponse.FromString,
    )
    try:
        metadata = [("authorization", f"Bearer {token}")] if token else []
        return call(convert_request(body), timeout=timeout_s, metadata=metadata)
    except grpc.RpcError as error:
        raise SearchError(error.code().name, error.details()) from None


def write_changes(cluster, *changes):
    body = {"changes": changes, "wait_until_visible": True}
    response = cluster.routers[0].request_http("POST", "/v1/write", json=body)
    assert response.status_code == 200 and not response.json().get("errors"), response.text


def make_vector(space, values):
    return {"space": space, "values": values.tolist()}

"""Calls AdminService without a client, so that a test chooses the request id."""

import grpc
from lockstep.v1 import admin_pb2

from harness.waiting import wait_until


def call_admin_service(cluster, method_name, request):
    """Calls the first controller until it leads, without TLS. Raises grpc.RpcError."""
    method = admin_pb2.DESCRIPTOR.services_by_name["AdminService"].methods_by_name[method_name]
    channel = cluster.controllers[0].get_channel()
    call = channel.unary_unary(
        f"/lockstep.v1.AdminService/{method_name}",
        request_serializer=type(request).SerializeToString,
        response_deserializer=getattr(admin_pb2, method.output_type.name).FromString,
    )

    def try_call():
        try:
            return [call(request, timeout=60)]
        except grpc.RpcError as error:
            if error.code() != grpc.StatusCode.UNAVAILABLE:
                raise
            return []

    return wait_until(try_call, "a leader")[0]

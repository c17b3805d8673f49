"""The clients send no command to a leader of release 0.1.0."""

from concurrent.futures import ThreadPoolExecutor

import grpc
import lockstep
import pytest
from harness.binary import run_lockstep


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
def test_takedown_needs_a_leader_of_the_previous_release_or_later(release):
    updates = []
    methods = {
        "GetStatus": lambda request, context: b"",
        "UpdateBlocklist": lambda request, context: updates.append(request) or b"",
    }
    if release == "0.2.0":
        methods["ListQueries"] = lambda _, context: context.abort(grpc.StatusCode.NOT_FOUND, "")
    handlers = {name: grpc.unary_unary_rpc_method_handler(call) for name, call in methods.items()}
    service = grpc.method_handlers_generic_handler("lockstep.v1.AdminService", handlers)
    server = grpc.server(ThreadPoolExecutor(2), [service], options=[("grpc.so_reuseport", 0)])
    address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    server.start()
    command = ["blocklist", "add", "7", f"--controller-addresses={address}"]
    try:
        with lockstep.AdminClient(address) as admin:
            if release == "0.2.0":
                run_lockstep(*command)
                admin.block_ids([7])
            else:
                assert "runs release 0.1.0" in run_lockstep(*command, expected_status=1).stderr
                with pytest.raises(lockstep.FailedPreconditionError, match=r"runs release 0\.1\.0"):
                    admin.block_ids([7])
    finally:
        server.stop(None)
    assert len(updates) == (2 if release == "0.2.0" else 0)

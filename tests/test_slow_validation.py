"""Commands whose validation outlasts the timeout of their first attempt."""

import lockstep
import pytest
from harness import make_catalog
from harness.mock_s3 import CHUNK_INTERVAL_S

FIRST_TIMEOUT_S = 60


@pytest.mark.slow
def test_rollout_waits_for_a_slow_store(mock_s3, start_cluster):
    store = mock_s3.make_store()
    store.build_version("v1", make_catalog())
    cluster = start_cluster(store=store)
    manifest = mock_s3.objects["manifests/v1.json"][0]
    slow_byte_count = FIRST_TIMEOUT_S // CHUNK_INTERVAL_S + 1
    chunks = [manifest[index : index + 1] for index in range(slow_byte_count)]
    chunks.append(manifest[slow_byte_count:])
    mock_s3.intercept_request = lambda request: (
        request.method == "GET" and request.path.endswith("/manifests/v1.json") and (200, chunks)
    )
    rollout = cluster.start_command("rollout", "v1", "--hold")
    with lockstep.AdminClient(cluster.controllers[0].grpc_address) as admin:
        admin.roll_out("v1", hold=True)
    assert rollout.wait(timeout=180) == 0, rollout.stderr.read()
    assert cluster.get_status()["rollout"]["phase"] == "staged"

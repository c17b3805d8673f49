"""The log position in `status` includes every acknowledged write."""

import pytest
from harness import make_catalog
from harness.mock_s3 import make_error
from harness.write_calls import send_write


@pytest.mark.parametrize("is_store_readable", [True, False])
def test_new_leader_reports_no_position_before_an_acknowledged_write(
    mock_s3, start_cluster, is_store_readable
):
    store = mock_s3.make_store()
    store.build_version("v1", make_catalog())
    cluster = start_cluster(store, nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    cluster.nodes[0].kill()
    # No table follows the last of several writes.
    for item_id in range(20):
        body = {"changes": [{"delete": {"id": str(item_id)}}]}
        position = send_write(cluster.routers[0], body).log_position
    [controller] = cluster.controllers
    controller.kill()
    if not is_store_readable:
        mock_s3.intercept_request = lambda request: make_error(503, "SlowDown")
    controller.restart()
    if not is_store_readable:
        assert cluster.get_status()["log_position"] == 0
        assert "position unknown" in cluster.run_command("status", expected_status=None).stdout
        mock_s3.intercept_request = lambda request: None
    status = cluster.wait_for_status(lambda status: status["log_position"] > 0)
    assert status["log_position"] >= position

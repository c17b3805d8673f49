"""An activation that the store has yet to record is not a failed one."""

import pytest
from harness import make_catalog
from test_etcd_loss import unmount_store


@pytest.mark.slow
def test_activation_during_a_store_outage_can_be_rolled_back(store, start_cluster):
    store.build_version("v1", make_catalog())
    store.build_version("v2", make_catalog(seed=1, space="model-b"))
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    cluster.run_command("rollout", "v2", "--hold")
    with unmount_store(store):
        cluster.run_command("activate", "v2", expected_status=75)
    assert cluster.get_status()["active"]["version"] == "v2"
    cluster.run_command("rollback")
    assert cluster.get_status()["active"]["version"] == "v1"

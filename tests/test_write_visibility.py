"""Changes that are reported visible while a router has no lease."""

import time

import pytest
from harness import make_catalog, make_queries, wait_until
from harness.etcd import run_etcdctl
from harness.write_calls import send_write

QUERY = make_queries(1)[0]
# A router that does not wait for its nodes registers within a tenth of this.
OBSERVATION_DURATION_S = 2


def has_key(cluster, key):
    return key in run_etcdctl(cluster.list_processes("etcd")[0], "get", "--keys-only", key).stdout


def is_registered(cluster, router):
    return has_key(cluster, f"/lockstep/routers/{router.name}")


def delete_item(router, item_id, waits_until_visible):
    body = {"changes": [{"delete": {"id": str(item_id)}}]}
    send_write(router, body | {"wait_until_visible": waits_until_visible})


@pytest.mark.parametrize(
    ("change", "loses_etcd"), [("write", False), ("write", True), ("removal", False)]
)
def test_router_with_a_new_lease_answers_with_the_changes_that_it_missed(
    start_serving_cluster, tmp_path, change, loses_etcd
):
    cluster = start_serving_cluster(nodes=3, routers=2)
    writing_router, stale_router = cluster.routers
    stale_node, *current_nodes = cluster.nodes
    unblocked_id, deleted_id = cluster.search(QUERY).ids[:2]
    cluster.run_command("blocklist", "add", unblocked_id)
    stale_router.pause()
    stale_node.pause()
    wait_until(lambda: not is_registered(cluster, stale_router), "the end of the router's lease")
    # A pending read of the log delivers the next entry to the paused processes.
    for item_id in make_catalog().ids[:2]:
        delete_item(writing_router, item_id, waits_until_visible=False)
    if change == "write":
        delete_item(writing_router, deleted_id, waits_until_visible=True)
    else:
        cluster.run_command("blocklist", "remove", unblocked_id)

    if loses_etcd:
        (etcd,) = cluster.list_processes("etcd")
        etcd.kill()
        etcd.erase_data()
        etcd.restart()
        wait_until(lambda: has_key(cluster, "/lockstep/table"), "the refill of etcd")

    def has_change(answer):
        return deleted_id not in answer.ids if change == "write" else unblocked_id in answer.ids

    log_sources = [*cluster.list_processes("controller"), *current_nodes]
    for process in log_sources:
        process.kill()
    unmounted_path = cluster.store.path.rename(tmp_path / "unmounted")
    stale_node.resume()
    stale_router.resume()
    end_time = time.monotonic() + OBSERVATION_DURATION_S
    while time.monotonic() < end_time:
        had_lease = is_registered(cluster, stale_router)
        answer = cluster.try_search(QUERY, router=stale_router)
        assert not had_lease or answer is None or has_change(answer)

    unmounted_path.rename(cluster.store.path)
    for process in log_sources:
        process.restart(wait_until_ready=False)
    wait_until(lambda: is_registered(cluster, stale_router), "the router's new lease")
    assert has_change(
        wait_until(lambda: cluster.try_search(QUERY, router=stale_router), "an answer")
    )

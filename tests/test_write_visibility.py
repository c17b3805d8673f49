"""wait_until_visible beside routers that lose their lease and register again."""

from harness import make_catalog, make_queries, wait_until
from harness.etcd import run_etcdctl
from harness.write_calls import send_write

QUERY = make_queries(1)[0]


def is_registered(cluster, router):
    key = f"/lockstep/routers/{router.name}"
    return key in run_etcdctl(cluster.list_processes("etcd")[0], "get", "--keys-only", key).stdout


def delete_item(router, item_id):
    """Returns the log position of the deletion, once that has been reported visible."""
    body = {"changes": [{"delete": {"id": str(item_id)}}], "wait_until_visible": True}
    return send_write(router, body).log_position


def test_router_that_registers_again_answers_with_the_writes_that_it_missed(
    start_serving_cluster, tmp_path
):
    cluster = start_serving_cluster(nodes=3, routers=2)
    writing_router, stale_router = cluster.routers
    stale_node, *current_nodes = cluster.nodes
    stale_router.pause()
    stale_node.pause()
    wait_until(lambda: not is_registered(cluster, stale_router), "the end of the router's lease")
    # A pending read of the log delivers the first entry to the paused processes.
    position = max(delete_item(writing_router, item_id) for item_id in make_catalog().ids[:3])

    log_sources = [*cluster.list_processes("controller"), *current_nodes]
    for process in log_sources:
        process.kill()
    unmounted_path = cluster.store.path.rename(tmp_path / "unmounted")
    stale_node.resume()
    stale_router.resume()
    wait_until(lambda: is_registered(cluster, stale_router), "the router's new lease")
    for _ in range(8):
        answer = cluster.try_search(QUERY, router=stale_router)
        assert answer is None or answer.log_position >= position

    unmounted_path.rename(cluster.store.path)
    for process in log_sources:
        process.restart(wait_until_ready=False)
    answer = wait_until(lambda: cluster.try_search(QUERY, router=stale_router), "an answer")
    assert answer.log_position >= position

"""Fetches yield to the log, `gc` keeps up with it, and item reads yield to searches."""

import threading

import numpy as np
from harness import Cluster, make_catalog, wait_until
from harness.mock_s3 import MockS3, make_error
from harness.search import call_search_service
from harness.write_calls import send_write
from lockstep.v1 import search_pb2

MIN_SEGMENT_BYTES = 500_000


def test_fetches_of_a_rollout_yield_to_a_delayed_append(tmp_path):
    with MockS3() as server:
        store = server.make_store()
        store.build_version("v1", make_catalog(10_000, 32, shard_count=1))
        is_released = threading.Event()
        is_log_blocked = threading.Event()

        def intercept_request(request):
            if is_released.is_set():
                return None
            if request.method == "PUT" and "/log/" in request.path and is_log_blocked.is_set():
                is_released.wait()
            content = server.objects.get(request.path.removeprefix("/bucket/"), [b""])[0]
            is_fetch = len(content) >= MIN_SEGMENT_BYTES and is_staging.is_set()
            return make_error(503, "SlowDown") if is_fetch else None

        is_staging = threading.Event()
        server.intercept_request = intercept_request
        with Cluster(tmp_path, store, servers=1, replicas=1) as cluster:
            (node,) = cluster.nodes
            node.pause()
            rollout = cluster.start_command("rollout", "v1")
            try:
                cluster.wait_for_phase("staging")
                is_staging.set()
                node.resume()
                is_log_blocked.set()
                takedown = cluster.start_command("blocklist", "add", "1")
                wait_until(lambda: node.get_metric("lockstep_node_fetch_pause_seconds_total") > 0)
            finally:
                is_released.set()
            takedown.wait()
            assert rollout.wait() == 0


def test_gc_removes_log_entries_concurrently(tmp_path):
    with MockS3() as server:
        store = server.make_store()
        store.build_version("v1", make_catalog(100, shard_count=1), log_position=0)
        with Cluster(tmp_path, store, servers=1, replicas=1) as cluster:
            cluster.run_command("rollout", "v1")
            deletion = {"changes": [{"delete": {"id": "1"}}]}

            def has_checkpoint():
                send_write(cluster.routers[0], deletion, "grpc")
                return any("/checkpoints/" in key for key in list(server.objects))

            while not has_checkpoint():
                pass
            waiting_paths = []
            is_concurrent = threading.Event()

            def intercept_request(request):
                if request.method == "DELETE" and "/log/" in request.path:
                    waiting_paths.append(request.path)
                    if len(waiting_paths) >= 8:
                        is_concurrent.set()
                    return None if is_concurrent.wait(20) else make_error(403, "AccessDenied")
                return None

            def collect_garbage():
                flags = [f"--store={store.uri}", "--min-age=1s"]
                cluster.run_command("gc", *flags, environment=store.environment)
                return is_concurrent.is_set()

            server.intercept_request = intercept_request
            wait_until(collect_garbage)


def test_get_items_that_scans_many_tags_is_bulk_work(store, start_cluster):
    item_count = 20_000
    keywords = np.random.default_rng(0).integers(100_000, size=(item_count, 20)).tolist()
    tags = [sorted({f"keyword={keyword}" for keyword in row}) for row in keywords]
    store.build_version("v1", make_catalog(item_count, shard_count=1, tags=tags))
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    request = search_pb2.GetItemsRequest(ids=["7", "8"], timeout_ms=60_000)
    items = call_search_service(cluster.routers[0], "GetItems", request).items
    assert [list(item.tags) for item in items] == tags[7:9]
    wait_until(lambda: cluster.nodes[0].get_metric("lockstep_node_costly_sub_queries_total") > 0)

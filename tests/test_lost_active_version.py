"""The store and the nodes have lost the active version, and its intact base is not resident."""

import json

import pytest
from harness import make_catalog, make_queries, wait_until
from harness.recovery import delete_item, wait_for_answer


def lose_new_blobs(cluster, store, backup_paths):
    for process in {*cluster.nodes, *cluster.routers}:
        process.erase_data()
    for path in set(store.path.glob("objects/*")) - backup_paths:
        path.unlink(missing_ok=True)
    cluster.wait_for_status(lambda status: not any(node["live"] for node in status["nodes"]))
    for process in {*cluster.nodes, *cluster.routers}:
        process.restart(wait_until_ready=False)
    cluster.wait_for_status(
        lambda status: all(
            node["live"] and "failed" in {replica["state"] for replica in node["replicas"]}
            for node in status["nodes"]
        )
    )


@pytest.mark.slow
@pytest.mark.parametrize(("refresh_count", "retention"), [(1, "0s"), (1, "1h"), (2, "1h")])
def test_cluster_returns_to_the_base(store, start_cluster, refresh_count, retention):
    catalog = make_catalog()
    version = store.build_version("v1", catalog)
    backup_paths = set(store.path.glob("objects/*"))
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1")
    for shard in range(refresh_count):
        catalog = catalog.perturb_shards([shard])
        version = store.build_refresh(f"refresh-{shard}", version, catalog, [shard])
        cluster.run_command("rollout", version.name, f"--retain={retention}")
    if retention == "0s":
        cluster.wait_for_phase("complete")
    delete_item(cluster.servers[0], 5)
    lose_new_blobs(cluster, store, backup_paths)
    if refresh_count == 2:
        # The version that the last refresh replaced is lost too.
        cluster.run_command("rollback", "--to=v1")
    else:
        cluster.run_command("rollback", f"--from={version.name}")
    answer = wait_for_answer(cluster, cluster.servers[0], 5)
    assert answer.version == "v1" and 5 not in answer.ids
    for server in cluster.servers:
        wait_until(server.is_ready, "a ready server")


@pytest.mark.slow
@pytest.mark.parametrize(
    ("layout", "loses_node"),
    [({"servers": 3}, False), ({"nodes": 12}, False), ({"servers": 3}, True)],
)
def test_rollback_from_a_lost_version_fits_in_rationed_memory(
    store, start_cluster, layout, loses_node
):
    store.build_version("v1", make_catalog(item_count=24_000, shard_count=24))
    backup_paths = set(store.path.glob("objects/*"))
    store.build_version("v2", make_catalog(24_000, seed=1, shard_count=24, space="model-b"))
    segments = json.loads((store.path / "manifests/v1.json").read_text())["segments"]
    version_bytes = sum(int(segment["blob"]["size_bytes"]) for segment in segments)
    limit_bytes = int(1.4 * 3 * version_bytes / sum(layout.values()))
    cluster = start_cluster(index_memory_limit=limit_bytes, **layout)
    for version in ["v1", "v2"]:
        cluster.run_command("rollout", version, "--retain=0s", "--wait-for=complete")
    lose_new_blobs(cluster, store, backup_paths)
    if loses_node:
        cluster.nodes[-1].kill()
    cluster.run_command("rollback", "--from=v2")
    assert wait_until(lambda: cluster.try_search(make_queries(1)[0]), "an answer").version == "v1"
    for router in cluster.routers[: -1 if loses_node else None]:
        wait_until(router.is_ready, "a ready router")

"""The store and the nodes have lost the active version, and its intact base is not resident."""

import numpy as np
import pytest
from harness import make_catalog, make_queries, wait_until
from harness.admin import call_admin_service
from harness.upserts import read_manifest, run_upsert
from lockstep.v1 import admin_pb2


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
            node["live"] and {replica["state"] for replica in node["replicas"]} == {"failed"}
            for node in status["nodes"]
        )
    )


@pytest.mark.slow
@pytest.mark.parametrize("case", ["refresh", "upsert", "two_upserts"])
def test_cluster_returns_to_the_base(store, start_cluster, case):
    catalog = make_catalog()
    store.build_version("v1", catalog)
    backup_paths = set(store.path.glob("objects/*"))
    versions = ["v1", "v2"]
    if case == "refresh":
        rows = catalog.perturb_shards([0]).select_rows(np.flatnonzero(catalog.shards == 0))
        store.run_build("v2", rows, base="v1", refresh_shards=0)
    else:
        run_upsert(store, "v2", "v1", delete_ids=catalog.ids[:1])
    if case == "two_upserts":
        run_upsert(store, "v3", "v2", delete_ids=catalog.ids[1:2])
        versions.append("v3")
    cluster = start_cluster(servers=3)
    for version in versions:
        flags = ["--retain=1h"] if version == "v3" else ["--retain=0s", "--wait-for=complete"]
        cluster.run_command("rollout", version, *flags)
    lose_new_blobs(cluster, store, backup_paths)
    if case == "two_upserts":
        # The target of this rollback is lost too.
        call_admin_service(cluster, "Rollback", admin_pb2.CommandHeader(request_id="rollback"))
        assert cluster.get_status()["active"]["version"] == "v3"
        cluster.run_command("abort")
        cluster.run_command(
            "rollout", "v1", "--accept-content-change", "--discard-upserts", "--force"
        )
    else:
        cluster.run_command("rollback")
    assert wait_until(lambda: cluster.try_search(make_queries(1)[0]), "an answer").version == "v1"
    for server in cluster.servers:
        wait_until(server.is_ready, "a ready server")


@pytest.mark.slow
@pytest.mark.parametrize("layout", [{"servers": 3}, {"nodes": 12}])
def test_rollback_from_a_lost_version_fits_in_rationed_memory(store, start_cluster, layout):
    store.build_version("v1", make_catalog(item_count=24_000, shard_count=24))
    backup_paths = set(store.path.glob("objects/*"))
    store.build_version("v2", make_catalog(24_000, seed=1, shard_count=24, space="model-b"))
    segments = read_manifest(store, "v1")["segments"]
    version_bytes = sum(int(segment["blob"]["size_bytes"]) for segment in segments)
    limit_bytes = int(1.4 * 3 * version_bytes / sum(layout.values()))
    cluster = start_cluster(index_memory_limit=limit_bytes, **layout)
    for version in ["v1", "v2"]:
        cluster.run_command("rollout", version, "--retain=0s", "--wait-for=complete")
    lose_new_blobs(cluster, store, backup_paths)
    cluster.run_command("rollback")
    assert wait_until(lambda: cluster.try_search(make_queries(1)[0]), "an answer").version == "v1"
    for router in cluster.routers:
        wait_until(router.is_ready, "a ready router")

"""The S3 store, against a real MinIO server."""

import signal
import time

import pytest
from harness import Store, check_answer, make_catalog, make_queries, wait_until


def test_cluster_serves_a_version_and_its_refresh_from_s3(s3_store, start_cluster):
    # Each segment is larger than one part of a multipart upload.
    base = s3_store.build_version("v 1/é+%", make_catalog(140_000, 128, shard_count=2))
    refresh = s3_store.build_refresh("v2", base, base.catalog.perturb_shards([1]), [1])
    cluster = start_cluster(store=s3_store)
    query = make_queries(1, 128)[0]
    for version in (base, refresh):
        cluster.run_command("rollout", version.name)
        check_answer(cluster.search(query, k=10), version, query, k=10)


def test_processes_restarted_without_an_environment_still_use_s3(s3_store, start_cluster):
    version = s3_store.build_version("v1", make_catalog())
    cluster = start_cluster(store=s3_store)
    for process in [*cluster.controllers, *cluster.nodes, *cluster.routers]:
        process.restart()
    cluster.run_command("rollout", "v1")
    query = make_queries(1)[0]
    check_answer(cluster.search(query, k=10), version, query, k=10)


def test_published_version_is_never_replaced(s3_store):
    for _ in range(2):
        s3_store.build_version("v 1/é+%", make_catalog())
    with pytest.raises(AssertionError, match="already exists"):
        s3_store.build_version("v 1/é+%", make_catalog(seed=1))


def test_split_build_lists_more_than_one_page(s3_store):
    catalog = make_catalog(shard_count=1100)
    s3_store.run_build("v1", catalog, step="prepare", shards=1100)
    s3_store.run_build("v1", catalog, step="shards", only_shards="0-1099")
    # Preparing again lists and deletes the records of all 1,100 shards.
    s3_store.run_build("v1", catalog, step="prepare", shards=1100)
    error = s3_store.run_build("v1", catalog, step="publish", expected_status=1).stderr
    assert f"shards {','.join(map(str, range(1100)))} of" in error


def test_errors_name_their_cause(s3_store):
    for uri, variables, message in [
        ("s3://missing/prefix", {}, "NoSuchBucket"),
        ("s3://", {}, "expected s3://bucket/prefix"),
        (s3_store.uri, {"AWS_SECRET_ACCESS_KEY": "incorrect"}, "SignatureDoesNotMatch"),
        (s3_store.uri, {"AWS_ACCESS_KEY_ID": ""}, "requires AWS_ACCESS_KEY_ID"),
    ]:
        store = Store(uri, s3_store.environment | variables)
        assert message in store.run_build("v1", make_catalog(10), expected_status=1).stderr


def test_rollout_waits_through_an_outage(s3_store, start_cluster):
    version = s3_store.build_version("v1", make_catalog())
    cluster = start_cluster(store=s3_store)
    s3_store.server.send_signal(signal.SIGSTOP)
    rollout = cluster.start_command("rollout", "v1")
    time.sleep(3)
    assert cluster.get_status()["active"] is None
    s3_store.server.send_signal(signal.SIGCONT)
    wait_until(lambda: rollout.poll() is not None, "the rollout command to exit")
    assert rollout.returncode == 0, rollout.communicate()
    query = make_queries(1)[0]
    check_answer(cluster.search(query, k=10), version, query, k=10)


def test_gc_deletes_from_s3(s3_store, start_cluster):
    for seed, name in enumerate(["unused é", "v1"]):
        s3_store.build_version(name, make_catalog(seed=seed))
    cluster = start_cluster(store=s3_store)
    cluster.run_command("rollout", "v1")
    arguments = ["gc", f"--store={s3_store.uri}", "--min-age=0s"]
    for message in ['deleted version "unused é"', "deleted 0 versions and 0 blobs"]:
        assert message in cluster.run_command(*arguments, environment=s3_store.environment).stdout

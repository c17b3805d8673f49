"""Upgrading the bundled etcd, and sharing an etcd with other applications."""

import json
import time

from harness import BackgroundLoad, find_tool, make_catalog, make_queries, wait_until
from harness.etcd import run_etcdctl


def put_key(member, value):
    """Returns the revision of the write."""
    result = run_etcdctl(member, "put", "/other/key", value, "--write-out=json")
    return json.loads(result.stdout)["header"]["revision"]


def read_revision(member, revision):
    return run_etcdctl(member, "get", "/other/key", f"--rev={revision}", check=False)


def test_members_of_etcd_3_4_upgrade_one_at_a_time(store, start_cluster):
    store.build_version("v1", make_catalog())
    store.build_version("v2", make_catalog(space="model-b"))
    cluster = start_cluster(etcd_members=3, etcd_binary=find_tool("etcd-3.4"))
    cluster.run_command("rollout", "v1")
    # Only etcd's own data can preserve this key.
    put_key(cluster.etcd_members[0], "written by 3.4")
    with BackgroundLoad(cluster, {"model-a": make_queries(10)}) as load:
        for index, member in enumerate(cluster.etcd_members):
            member.terminate()
            member.argv = [flag for flag in member.argv if not flag.startswith("--etcd-binary")]
            member.restart()
            cluster.run_command("blocklist", "add", 10**9 + index)
    assert load.check_answers() == {"v1"}
    for member in cluster.etcd_members:
        status = json.loads(run_etcdctl(member, "endpoint", "status", "--write-out=json").stdout)
        assert status[0]["Status"]["version"].startswith("3.5.")
        assert "written by 3.4" in run_etcdctl(member, "get", "/other/key").stdout
        assert "has no etcd log" not in member.read_log()
    cluster.run_command("rollout", "v2")
    assert cluster.get_status()["epoch"] == 2


def test_only_etcd_itself_compacts_its_history(store, start_cluster):
    store.build_version("v1", make_catalog())
    bundled, shared = start_cluster(), start_cluster(cluster_name="shared")
    shared.etcd_members[0].restart("--auto-compaction-retention=0")
    revisions = {}
    for cluster in (shared, bundled):
        revisions[cluster] = put_key(cluster.etcd_members[0], "first")
        put_key(cluster.etcd_members[0], "second")
        cluster.run_command("rollout", "v1")
    end_time = time.monotonic() + 11
    wait_until(
        lambda: "compacted" in read_revision(bundled.etcd_members[0], revisions[bundled]).stderr,
        "the bundled etcd to compact",
        interval_s=0.5,
    )
    time.sleep(max(0, end_time - time.monotonic()))
    assert "first" in read_revision(shared.etcd_members[0], revisions[shared]).stdout

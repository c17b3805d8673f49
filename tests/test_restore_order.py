"""A merge gives the order in which changes were acknowledged, or names what it leaves out."""

import dataclasses
import hashlib
import os
import random
import shutil
from concurrent.futures import ThreadPoolExecutor

import lockstep
import pytest
from harness import run_lockstep, wait_until
from harness.backups import ClusterBackup, copy_directory
from harness.known_issues import check_guarantee, mark_known_issue
from harness.recovery import (
    CATALOG,
    check_items_are_absent,
    delete_item,
    is_item_returned,
    list_blocked_ids,
    merge_processes,
    restart_processes,
    restore_with_empty_disks,
    start_cluster_with_takedown,
    wait_for_answer,
    wait_for_problem,
)
from harness.write_calls import send_write

pytestmark = pytest.mark.slow

SEED_COUNT = int(os.environ.get("LOCKSTEP_RESTORE_SEED_COUNT", "1"))
ITEM_IDS = range(10, 18)


@pytest.fixture
def cluster(store, start_cluster):
    return start_cluster_with_takedown(store, start_cluster)


def get_log_position(cluster):
    return int(cluster.run_command("log-position").stdout)


def wait_for_log_copy(cluster, server):
    path = server.data_directory / f"log/clusters/default/log/{get_log_position(cluster):020}"
    wait_until(path.exists, f"the last entry on the disk of {server.name}")


def continue_from_backup(cluster, backup, holder, servers):
    """Leaves holder stopped, with the log on its disk."""
    wait_for_log_copy(cluster, holder)
    restore_with_empty_disks(cluster, backup, servers)
    wait_for_answer(cluster, servers[0])


def read_tags(cluster, item_ids):
    body = {"ids": list(item_ids), "space": CATALOG.space}
    body["min_log_position"] = get_log_position(cluster)

    def get_items():
        response = cluster.servers[0].request_http("POST", "/v1/get_items", json=body)
        return response.ok and response.json()["items"]

    return [item["tags"] for item in wait_until(get_items, "the items")]


def make_tag_change(item_id, tag):
    return {"update": {"id": item_id, "clear_tags": True, "add_tags": [tag]}}


def get_last_sequence(cluster, producer_id):
    return send_write(cluster.servers[0], {"producer_id": producer_id}).last_sequence


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_forks_merge_in_the_order_of_acknowledgement(store, start_cluster, seed):
    generator = random.Random(seed)
    cluster = start_cluster_with_takedown(store, start_cluster, servers=4)
    router = cluster.servers[0]
    stream, expected_tags = [], {}

    def write_new_change(item_id):
        expected_tags[item_id] = tag = f"tag-{generator.getrandbits(32)}"
        return make_tag_change(item_id, tag)

    def write_changes(count):
        """The producer rewinds to the log's sequence. A repetition keeps its first time."""
        for _ in range(count):
            if generator.random() < 0.3:
                send_write(router, {"changes": [write_new_change(generator.choice(ITEM_IDS))]})
                continue
            sequence = get_last_sequence(cluster, "feed") + 1
            if sequence > len(stream):
                stream.append(write_new_change(generator.choice(ITEM_IDS)))
            body = {"changes": [stream[sequence - 1]], "producer_id": "feed", "sequence": sequence}
            send_write(router, body)

    send_write(router, {"changes": [write_new_change(item_id) for item_id in ITEM_IDS]})
    backup = ClusterBackup(cluster)
    for server_count, write_count in [(3, 40), (2, 8)]:
        write_changes(write_count)
        holder = cluster.servers[server_count]
        continue_from_backup(cluster, backup, holder, cluster.servers[:server_count])
    write_changes(6)
    for holder in generator.sample(cluster.servers[2:], 2):
        merge_processes(cluster, [holder])
    for _ in range(2):
        assert read_tags(cluster, ITEM_IDS) == [[expected_tags[item_id]] for item_id in ITEM_IDS]
        assert get_last_sequence(cluster, "feed") == len(stream)
        cluster.run_command("restore")


def test_merge_during_a_replay_in_other_batches_keeps_the_last_message(cluster):
    *servers, holder = cluster.servers
    backup = ClusterBackup(cluster)
    producer_id = "kafka/shop/changes/0"

    def write_messages(first_sequence, last_sequence):
        sequences = range(first_sequence, last_sequence + 1)
        body = {
            "changes": [make_tag_change(10, f"offset-{sequence}") for sequence in sequences],
            "messages": [{"sequence": sequence, "change_count": 1} for sequence in sequences],
            "producer_id": producer_id,
            "sequence": last_sequence,
        }
        send_write(servers[0], body)

    write_messages(1, 5)
    continue_from_backup(cluster, backup, holder, servers)
    write_messages(1, 2)
    merge_processes(cluster, [holder])
    assert read_tags(cluster, [10]) == [["offset-5"]]
    assert get_last_sequence(cluster, producer_id) == 5


def test_write_before_a_newer_export_is_named_and_left_out(cluster, store):
    *servers, holder = cluster.servers
    backup = ClusterBackup(cluster)
    delete_item(holder, 5)
    cluster.run_command("blocklist", "remove", 1)
    continue_from_backup(cluster, backup, holder, servers)
    store.build_version("v4", CATALOG, log_position=get_log_position(cluster))
    cluster.run_command("rollout", "v4")
    output = merge_processes(cluster, [holder], expected_status=1).stdout
    assert 'left out: the delete of item "5"' in output
    (path,) = store.path.glob("clusters/default/orphans/omissions-*")
    assert 'the delete of item "5"' in path.read_text()
    assert is_item_returned(cluster, servers[0], 5) and list_blocked_ids(cluster) == []
    cluster.run_command("restore")


def test_export_from_before_a_merge_of_writes_is_refused(cluster, store):
    *servers, holder = cluster.servers
    backup = ClusterBackup(cluster)
    delete_item(holder, 5)
    continue_from_backup(cluster, backup, holder, servers)
    for _ in range(10):
        delete_item(servers[0], 6)
    store.build_version("v4", CATALOG, log_position=get_log_position(cluster))
    merge_processes(cluster, [holder])
    assert "merged" in cluster.run_command("rollout", "v4", expected_status=1).stderr


def test_write_before_a_lost_truncation_is_merged(cluster, store):
    *servers, holder = cluster.servers
    backup = ClusterBackup(cluster)
    delete_item(holder, 5)
    for name in ["v4", "v5"]:
        store.build_version(name, CATALOG, log_position=get_log_position(cluster))
        cluster.run_command("rollout", name, "--retain=0s", "--wait-for=complete")
    cluster.run_command("gc", f"--store={store.uri}", "--min-age=0s")
    continue_from_backup(cluster, backup, holder, servers)
    assert 'the store lacks version "v5"' in merge_processes(cluster, [holder]).stderr
    check_items_are_absent(cluster, [5])


def test_lost_rollout_returns_beside_a_later_one_in_another_alias(cluster, store):
    *servers, holder = cluster.servers
    store.build_version("t1", dataclasses.replace(CATALOG, space="trial-model"), log_position=0)
    backup = ClusterBackup(cluster)
    cluster.run_command("rollout", "v2")
    continue_from_backup(cluster, backup, holder, servers)
    cluster.run_command("rollout", "t1", "--alias=trial")
    merge_processes(cluster, [holder])
    for server in cluster.servers:
        wait_until(lambda s=server: wait_for_answer(cluster, s).version == "v2", "v2")
        assert wait_for_answer(cluster, server, alias="trial", space="trial-model").version == "t1"
    cluster.run_command("rollback", "--from=v2")
    assert cluster.get_status()["active"]["version"] == "v1"


def test_lost_rollout_before_a_later_one_is_named(cluster):
    *servers, holder = cluster.servers
    backup = ClusterBackup(cluster)
    cluster.run_command("rollout", "v2")
    continue_from_backup(cluster, backup, holder, servers)
    cluster.run_command("rollout", "v3")
    output = merge_processes(cluster, [holder], expected_status=1).stdout
    assert 'to version "v2", which a later command has replaced' in output
    cluster.run_command("restore")
    assert cluster.get_status()["active"]["version"] == "v3"


def back_up_during_rollout(cluster, version):
    """Rolls version out, and returns a backup whose last entry is the one that stages it."""
    backup = ClusterBackup(cluster)
    cluster.run_command("rollout", version)
    manifest = (cluster.store.path / f"manifests/{version}.json").read_bytes()
    digest = hashlib.sha256(manifest).hexdigest().encode()
    for path in sorted(cluster.store.path.glob("clusters/default/log/*")):
        backup.add_store_file(path)
        if digest in path.read_bytes():
            return backup
    raise AssertionError(f"no log entry has the manifest digest {digest}")


def test_resumed_rollout_replaces_no_lost_rollback(cluster):
    *servers, holder = cluster.servers
    backup = back_up_during_rollout(cluster, "v2")
    cluster.run_command("rollback", "--from=v2")
    continue_from_backup(cluster, backup, holder, servers)
    cluster.run_command("remove-node", holder.name)
    cluster.wait_for_status(lambda status: status["active"]["version"] == "v2")
    merge_processes(cluster, [holder])
    assert cluster.get_status()["active"]["version"] == "v1"
    for server in servers:
        wait_until(lambda s=server: wait_for_answer(cluster, s).version == "v1", "v1")


@mark_known_issue("a rollback that changes nothing records no order")
def test_lost_rollout_replaces_no_later_rollback_that_changed_nothing(cluster):
    *servers, holder = cluster.servers
    backup = ClusterBackup(cluster)
    cluster.run_command("rollout", "v2")
    continue_from_backup(cluster, backup, holder, servers)
    delete_item(servers[0], 6)
    cluster.run_command("rollback", "--from=v2")
    merge_processes(cluster, [holder], expected_status=None)
    version = cluster.get_status()["active"]["version"]
    check_guarantee(version == "v1", f"the active version is {version}")


@mark_known_issue("a merge applies an item's changes again, to the item that now exists")
def test_lost_update_of_an_absent_item_stays_without_effect(cluster):
    *servers, holder = cluster.servers
    item_id = str(10**9)
    dimension = CATALOG.vectors.shape[1]
    cluster.run_command("space", "create", CATALOG.space, "--dimension", dimension, "--unverified")
    backup = ClusterBackup(cluster)
    assert not send_write(holder, {"changes": [make_tag_change(item_id, "sold")]}).errors
    continue_from_backup(cluster, backup, holder, servers)
    vectors = [{"space": CATALOG.space, "values": CATALOG.vectors[0].tolist()}]
    update = {"id": item_id, "vectors": vectors, "add_tags": ["new"], "create_if_absent": True}
    assert not send_write(servers[0], {"changes": [{"update": update}]}).errors
    assert read_tags(cluster, [item_id]) == [["new"]]
    merge_processes(cluster, [holder])
    (tags,) = read_tags(cluster, [item_id])
    check_guarantee(tags == ["new"], f"the item has the tags {tags}")


def test_etcd_backup_of_a_lost_fork_activates_no_lost_version(cluster, store, tmp_path):
    backup = ClusterBackup(cluster)
    for _ in range(20):
        delete_item(cluster.servers[0], 5)
    store.build_version("v4", CATALOG, log_position=get_log_position(cluster))
    cluster.run_command("rollout", "v4")
    later_backup = ClusterBackup(cluster)
    copy_directory(store.path, tmp_path / "with-v4")
    restore_with_empty_disks(cluster, backup, cluster.servers)
    for name in ["objects", "manifests"]:
        shutil.copytree(tmp_path / "with-v4" / name, store.path / name, dirs_exist_ok=True)
    wait_for_answer(cluster, cluster.servers[0])
    for item_id in [6] + [7] * 30:
        delete_item(cluster.servers[0], item_id)
    for process in cluster.controllers + cluster.servers:
        process.kill()
    later_backup.restore_etcd()
    restart_processes([*cluster.etcd_members, *cluster.controllers, *cluster.servers])
    wait_for_problem(cluster, "restore_needed")
    wait_until(
        lambda: cluster.run_command("restore", expected_status=None).returncode in (0, 1),
        "a restore that reaches every server",
    )
    assert cluster.get_status()["active"]["version"] == "v1"
    check_items_are_absent(cluster, [6])


def test_write_takes_no_position_that_a_paused_server_holds(cluster):
    (controller,) = cluster.controllers
    backup = ClusterBackup(cluster)
    for _ in range(20):
        delete_item(cluster.servers[0], 5)
    for server in cluster.servers:
        server.pause()
    cluster.wait_for_status(lambda status: not any(node["live"] for node in status["nodes"]))
    controller.kill()
    backup.restore_store()
    controller.restart()
    wait_until(lambda: cluster.run_command("log-position", expected_status=None).stdout, "a leader")
    addresses = [server.grpc_address for server in cluster.servers]
    with lockstep.WriteClient(addresses, timeout_s=60) as writer, ThreadPoolExecutor() as executor:
        write = executor.submit(writer.write, [lockstep.Delete(6)])
        for server in cluster.servers:
            server.resume()
        with pytest.raises(lockstep.FailedPreconditionError, match="lockstep restore"):
            write.result()


def test_split_build_from_a_lost_position_is_refused(cluster, store, tmp_path):
    backup = ClusterBackup(cluster)
    flags = {"shards": CATALOG.shard_count, "log_position": get_log_position(cluster)}
    store.run_build("v4", CATALOG, step="prepare", **flags)
    for _ in range(10):
        position = delete_item(cluster.servers[0], 5)
    shards = f"0-{CATALOG.shard_count - 1}"
    store.run_build("v4", CATALOG, step="shards", only_shards=shards, log_position=position)
    publish = ["build", f"--store={store.uri}", "--version=v4", "--step=publish"]
    copy_directory(store.path, tmp_path / "unpublished")
    run_lockstep(*publish)
    copy_directory(store.path, tmp_path / "published")
    restore_with_empty_disks(cluster, backup, cluster.servers)
    wait_for_answer(cluster, cluster.servers[0])
    for _ in range(20):
        delete_item(cluster.servers[0], 6)

    def copy_build(name):
        ignore = shutil.ignore_patterns("clusters")
        shutil.copytree(tmp_path / name, store.path, ignore=ignore, dirs_exist_ok=True)

    copy_build("unpublished")
    assert "has lost" in run_lockstep(*publish, expected_status=1).stderr
    copy_build("published")
    assert "has reused" in cluster.run_command("rollout", "v4", expected_status=1).stderr

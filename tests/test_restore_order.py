"""A merge gives the order in which changes were acknowledged, or names what it leaves out."""

import dataclasses
import hashlib
import random
import shutil
from concurrent.futures import ThreadPoolExecutor

import lockstep
import pytest
from harness import run_lockstep, wait_until
from harness.backups import BucketBackup, ClusterBackup, CommandBackup, copy_directory
from harness.recovery import (
    BUSY_EXIT_STATUS,
    CATALOG,
    check_items_are_absent,
    delete_item,
    is_item_returned,
    list_blocked_ids,
    list_problems,
    merge_processes,
    restart_processes,
    restore_with_empty_disks,
    start_cluster_with_takedown,
    wait_for_answer,
    wait_for_problem,
)
from harness.store_copies import SEED_COUNT
from harness.write_calls import send_write

pytestmark = pytest.mark.slow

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


def write_checkpoint_and_run_gc(cluster):
    for _ in range(520):
        send_write(cluster.servers[0], {"changes": [make_tag_change(0, "filler")]})

    def run_gc():
        flags = [f"--store={cluster.store.uri}", "--min-age=0s"]
        output = cluster.run_command("gc", *flags, environment=cluster.store.environment).stdout
        return "deleted 0 objects of the log" not in output

    wait_until(run_gc, "a gc of the entries")


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("medium", ["cp -r", "tar", "minio"])
def test_random_forks_merge_in_the_order_of_acknowledgement(request, start_cluster, medium, seed):
    generator = random.Random(seed)
    store = request.getfixturevalue("s3_store" if medium == "minio" else "store")
    # A checkpoint takes 500 entries, so only one medium of the first seed gets one.
    checkpoint_generator = random.Random(f"{medium} {seed}")
    checkpoint_steps = {2} if medium == "tar" else set()
    if seed > 0:
        checkpoint_steps = set(checkpoint_generator.sample(range(4), 2))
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
    backup = BucketBackup(cluster) if medium == "minio" else CommandBackup(cluster, medium)
    for step, (server_count, write_count) in enumerate([(3, 40), (2, 8)]):
        write_changes(write_count)
        if step in checkpoint_steps:
            write_checkpoint_and_run_gc(cluster)
        holder = cluster.servers[server_count]
        continue_from_backup(cluster, backup, holder, cluster.servers[:server_count])
    write_changes(6)
    for step, holder in enumerate(generator.sample(cluster.servers[2:], 2), start=2):
        if step in checkpoint_steps:
            write_checkpoint_and_run_gc(cluster)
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


@pytest.mark.parametrize("command", ["rollback --from=v2", "rollback --to=v1", "rollout v1"])
def test_lost_rollout_replaces_no_later_rollback_that_changed_nothing(cluster, command):
    *servers, holder = cluster.servers
    backup = ClusterBackup(cluster)
    cluster.run_command("rollout", "v2")
    continue_from_backup(cluster, backup, holder, servers)
    delete_item(servers[0], 6)
    cluster.run_command(*command.split())
    output = merge_processes(cluster, [holder], expected_status=1).stdout
    assert 'to version "v2", which a later command has replaced' in output
    assert cluster.get_status()["active"]["version"] == "v1"


def test_lost_refresh_returns_after_a_repeated_rollout_of_its_base(cluster, store):
    *servers, holder = cluster.servers
    store.build_refresh(
        "r1", store.versions["v1"], CATALOG.perturb_shards([2]), [2], log_position=0
    )
    backup = ClusterBackup(cluster)
    cluster.run_command("rollout", "r1")
    continue_from_backup(cluster, backup, holder, servers)
    cluster.run_command("rollout", "v1")
    cluster.run_command("rollback", "--from=v3")
    merge_processes(cluster, [holder])
    assert cluster.get_status()["active"]["version"] == "r1"


def test_export_replaces_only_the_lost_writes_of_its_alias_and_shards(cluster, store):
    *servers, holder = cluster.servers
    kept_id, refreshed_id = (
        next(item_id for item_id in range(2, 100) if CATALOG.shards[item_id] == shard)
        for shard in (0, 1)
    )
    backup = ClusterBackup(cluster)
    for item_id in (kept_id, refreshed_id):
        delete_item(holder, item_id)
    continue_from_backup(cluster, backup, holder, servers)
    position = get_log_position(cluster)
    store.build_refresh("r1", store.versions["v1"], CATALOG, [1], log_position=position)
    cluster.run_command("rollout", "r1")
    output = merge_processes(cluster, [holder], expected_status=1).stdout
    assert f'item "{refreshed_id}"' in output and f'item "{kept_id}"' not in output
    for _ in range(2):
        check_items_are_absent(cluster, [kept_id])
        assert is_item_returned(cluster, servers[0], refreshed_id)
        restart_processes(cluster.servers)
    cluster.run_command("rollback", "--from=r1")
    check_items_are_absent(cluster, [kept_id, refreshed_id])


def test_refresh_inherits_a_position_that_a_merged_fork_also_had(cluster, store):
    *servers, holder = cluster.servers
    backup = ClusterBackup(cluster)
    for _ in range(40):
        lost_position = delete_item(holder, 5)
    continue_from_backup(cluster, backup, holder, servers)
    position = get_log_position(cluster)
    assert position < lost_position
    shard = (CATALOG.shards[5] + 1) % CATALOG.shard_count
    store.build_refresh("r1", store.versions["v1"], CATALOG, [shard], log_position=position)
    cluster.run_command("rollout", "r1")
    merge_processes(cluster, [holder])
    shard = (shard + 1) % CATALOG.shard_count
    for base, name in [("r1", "r2"), ("r2", "r3")]:
        position = get_log_position(cluster)
        store.build_refresh(name, store.versions[base], CATALOG, [shard], log_position=position)
        cluster.run_command("rollout", name)
    check_items_are_absent(cluster, [5])


def test_export_of_another_alias_replaces_no_lost_write(cluster, store):
    *servers, holder = cluster.servers
    backup = ClusterBackup(cluster)
    delete_item(holder, 5)
    continue_from_backup(cluster, backup, holder, servers)
    catalog = dataclasses.replace(CATALOG, space="trial-model")
    store.build_version("t1", catalog, log_position=get_log_position(cluster))
    cluster.run_command("rollout", "t1", "--alias=trial")
    assert 'item "5"' in merge_processes(cluster, [holder], expected_status=1).stdout
    check_items_are_absent(cluster, [5])
    assert 5 in wait_for_answer(cluster, servers[0], 5, alias="trial", space="trial-model").ids


def test_lost_update_of_an_absent_item_stays_without_effect(cluster):
    *servers, holder = cluster.servers
    item_id = str(10**9)
    dimension = CATALOG.vectors.shape[1]
    cluster.run_command("space", "create", CATALOG.space, "--dimension", dimension, "--unverified")
    backup = ClusterBackup(cluster)
    changes = [make_tag_change(updated_id, "sold") for updated_id in (item_id, "10")]
    assert not send_write(holder, {"changes": changes}).errors
    continue_from_backup(cluster, backup, holder, servers)
    vectors = [{"space": CATALOG.space, "values": CATALOG.vectors[0].tolist()}]
    update = {"id": item_id, "vectors": vectors, "add_tags": ["new"], "create_if_absent": True}
    changes = [{"update": update}, {"update": update | {"id": "10"}}]
    assert not send_write(servers[0], {"changes": changes}).errors
    assert read_tags(cluster, [item_id]) == [["new"]]
    merge_processes(cluster, [holder])
    for _ in range(2):
        # The export has item 10.
        assert list(map(sorted, read_tags(cluster, [item_id, 10]))) == [["new"], ["new", "sold"]]
        restart_processes(cluster.servers)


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


def test_status_lists_no_deleted_alias_after_a_restore_of_etcd(cluster, store):
    *servers, holder = cluster.servers
    store.build_version("t1", dataclasses.replace(CATALOG, space="trial-model"), log_position=0)
    cluster.run_command("rollout", "t1", "--alias=trial")
    backup = ClusterBackup(cluster)
    cluster.run_command("alias", "delete", "trial")
    # The lost write keeps the log closed, and no process has a newer table than etcd.
    later_backup = ClusterBackup(cluster)
    delete_item(holder, 5)
    wait_for_log_copy(cluster, holder)
    for process in [*cluster.controllers, *cluster.servers]:
        process.kill()
    for server in cluster.servers:
        for path in server.data_directory.rglob("routing-table"):
            path.unlink()
    later_backup.restore_store()
    backup.restore_etcd()
    for server in servers:
        server.erase_data()
    restart_processes([*cluster.etcd_members, holder])
    wait_until(lambda: holder.read_log().count("serves HTTP") > 1, "the start")
    restart_processes(cluster.controllers)

    def is_restore_needed(status):
        assert "trial" not in [alias["alias"] for alias in status["aliases"]]
        return "restore_needed" in list_problems(status)

    cluster.wait_for_status(is_restore_needed)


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


def test_command_takes_no_position_that_a_paused_server_holds(cluster):
    (controller,) = cluster.controllers
    backup = ClusterBackup(cluster)
    delete_item(cluster.servers[0], 5)
    for server in cluster.servers:
        server.pause()
    cluster.wait_for_status(lambda status: not any(node["live"] for node in status["nodes"]))
    backup.restore_both(spared_processes=cluster.servers)
    restart_processes([*cluster.etcd_members, controller])
    wait_until(lambda: cluster.run_command("log-position", expected_status=None).stdout, "a leader")
    assert "this table may be outdated" in wait_for_problem(cluster, "recovery_blocked")
    position = get_log_position(cluster)
    for command in ["blocklist add 6", "attribute create size:int64"]:
        result = cluster.run_command(*command.split(), expected_status=BUSY_EXIT_STATUS)
        assert "has not answered the new leader" in result.stderr
    assert get_log_position(cluster) == position
    for server in cluster.servers:
        server.resume()
    wait_for_problem(cluster, "restore_needed")
    cluster.run_command("restore")
    cluster.run_command("blocklist", "add", 6)
    check_items_are_absent(cluster, [5, 6])


def test_commands_resume_once_the_silent_servers_have_stopped(cluster):
    for server in cluster.servers:
        server.pause()
    restart_processes(cluster.controllers)
    wait_for_problem(cluster, "recovery_blocked")
    for server in cluster.servers:
        server.kill()
    command = ["attribute", "create", "size:int64"]
    wait_until(
        lambda: cluster.run_command(*command, expected_status=None).returncode == 0, "the command"
    )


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

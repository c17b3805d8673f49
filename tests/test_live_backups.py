"""Backups that are copied beside writes, and stores whose log is damaged, long or full."""

import contextlib
import random
import re
import shutil
import tarfile
import threading
from pathlib import Path

import pytest
from compatibility.restored_fixture import (
    BLOCKED_IDS,
    CLUSTER_FLAGS,
    PRODUCER_ID,
    make_prefix_model,
    make_served_model,
)
from harness import Cluster, Store, find_tool, wait_until
from harness.item_model import QUERY, SPACES, list_items, make_item_model, make_update
from harness.known_issues import check_guarantee
from harness.recovery import (
    check_items_are_absent,
    delete_item,
    is_item_returned,
    list_problems,
    restart_processes,
    start_cluster_with_takedown,
    wait_for_live_nodes,
    wait_for_problem,
)
from harness.store_copies import SEED_COUNT, copy_paths, list_keys, upload_objects
from harness.write_calls import send_write

pytestmark = pytest.mark.slow
ITEM_COUNT = 200
# Above every exported price.
FIRST_PRICE = 1000
LOG_PATH = "clusters/default"
# The command, and what it copies before and after the first checkpoint is written.
BACKUP_ORDERS = [
    ("cp -a", ["log", "parts"], ["checkpoints"]),
    ("tar", ["log"], ["checkpoints", "parts"]),
    ("cp -a", ["parts"], ["log", "checkpoints"]),
]
RELEASED_ARCHIVE = Path(__file__).parent / "compatibility/restored/0.4.0.tar.xz"


def make_price_change(index):
    return make_update(f"SKU-{index % ITEM_COUNT}", price=FIRST_PRICE + index + 0.5)


@contextlib.contextmanager
def stream_prices(cluster):
    """Yields the list of acknowledged changes, which grows."""
    model, changes = make_item_model(ITEM_COUNT, has_string_ids=True), []
    stop_event = threading.Event()

    def write_prices():
        while not stop_event.is_set():
            change = make_price_change(len(changes))
            model.write_changes(cluster, change, wait_until_visible=False)
            changes.append(change)

    thread = threading.Thread(target=write_prices)
    thread.start()
    try:
        yield changes
    finally:
        stop_event.set()
        thread.join()


def restart_with_empty_disks(cluster, store):
    cluster.stop()
    for process in cluster.processes.values():
        shutil.rmtree(process.data_directory, ignore_errors=True)
    cluster.store = store
    cluster.start()


def wait_for_answers(cluster):
    for router in cluster.routers:
        wait_until(
            lambda router=router: cluster.try_search(QUERY, router=router, space=SPACES[0]),
            "an answer",
        )


def check_prefix(cluster, min_change_count):
    """Asserts that the cluster serves a prefix of the stream, and returns its length."""
    wait_for_answers(cluster)
    (prices,) = list_items(cluster.routers[0]).attributes
    change_count = int(max(prices.floats or prices.doubles)) - FIRST_PRICE + 1
    assert change_count >= min_change_count
    model = make_item_model(ITEM_COUNT, has_string_ids=True)
    model.apply_changes(map(make_price_change, range(change_count)))
    del model.items["SKU-7"]
    model.check_cluster(cluster, "v1")
    return change_count


def test_backups_in_any_order_restore_to_a_prefix(store, s3_store, start_cluster, tmp_path):
    make_item_model(ITEM_COUNT, has_string_ids=True).build_export(store, "v1")
    cluster = start_cluster(servers=1, replicas=1)
    cluster.run_command("rollout", "v1")
    cluster.run_command("blocklist", "add", "SKU-7")
    backups = [Store(tmp_path / f"backup-{index}") for index in range(len(BACKUP_ORDERS))]
    with stream_prices(cluster) as changes:
        wait_until(lambda: len(changes) > 20, "writes")
        acknowledged_count = len(changes)
        old_keys = list_keys(store.path)
        for backup, (command, names, _) in zip(backups, BACKUP_ORDERS, strict=True):
            copy_paths(command, store.path, backup.path, [f"{LOG_PATH}/{name}" for name in names])
        wait_until(lambda: len(changes) > 520, "writes", timeout_s=600)
        wait_until(lambda: any(store.path.glob(f"{LOG_PATH}/checkpoints/0*")), "a checkpoint")
        for backup, (command, _, names) in zip(backups, BACKUP_ORDERS, strict=True):
            paths = [*(f"{LOG_PATH}/{name}" for name in names), "manifests", "objects"]
            copy_paths(command, store.path, backup.path, paths)
    cluster.stop()
    # A replica of a bucket lacks any of the newer objects.
    generator = random.Random(1)
    replicated_keys = [
        key
        for key in list_keys(store.path)
        if key in old_keys or "/log/" not in key or generator.random() < 0.1
    ]
    upload_objects(store.path, replicated_keys, s3_store)

    check_backups(cluster, [*backups, s3_store], acknowledged_count)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_backups_at_random_times_restore_to_a_prefix(
    store, s3_store, start_cluster, tmp_path, seed
):
    generator = random.Random(seed)
    make_item_model(ITEM_COUNT, has_string_ids=True).build_export(store, "v1")
    cluster = start_cluster(servers=1, replicas=1)
    cluster.run_command("rollout", "v1")
    cluster.run_command("blocklist", "add", "SKU-7")
    backups = {name: Store(tmp_path / f"backup-{name[:2]}") for name in ["cp -r", "tar"]}
    paths = [f"{LOG_PATH}/{name}" for name in ["log", "parts", "checkpoints"]]
    paths += ["manifests", "objects"]
    # A checkpoint follows about 500 changes. A bucket's replica gets some of the objects each time.
    start_count = generator.randrange(400, 500)
    steps = [(name, path) for name in backups for path in paths] + [("minio", None)] * 4
    generator.shuffle(steps)
    change_counts = sorted(generator.randrange(start_count, 560) for _ in steps)
    with stream_prices(cluster) as changes:
        wait_until(lambda: len(changes) > start_count, "writes", timeout_s=600)
        acknowledged_count = len(changes)
        old_keys = [key for key in list_keys(store.path) if "write-probe" not in key]
        for (name, path), change_count in zip(steps, change_counts, strict=True):
            wait_until(lambda count=change_count: len(changes) > count, "writes", timeout_s=600)
            if name in backups:
                copy_paths(name, store.path, backups[name].path, [path])
                continue
            new_keys = sorted(set(list_keys(store.path)) - set(old_keys))
            keys = [
                key for key in new_keys if "write-probe" not in key and generator.random() < 0.5
            ]
            upload_objects(store.path, keys, s3_store)
    generator.shuffle(old_keys)
    upload_objects(store.path, old_keys, s3_store)
    check_backups(cluster, [*backups.values(), s3_store], acknowledged_count)


def check_backups(cluster, backups, acknowledged_count):
    for backup in backups:
        restart_with_empty_disks(cluster, backup)
        cluster.run_command("restore")
        change_count = check_prefix(cluster, acknowledged_count)
        flags = [f"--store={backup.uri}", "--min-age=0s"]
        cluster.run_command("gc", *flags, environment=backup.environment)
        restart_with_empty_disks(cluster, backup)
        check_prefix(cluster, change_count)
    cluster.stop()


def invert_last_byte(path):
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 0xFF]))


def extract_released_store(directory):
    """Returns the store, and a part that only its newest checkpoint has."""
    with tarfile.open(RELEASED_ARCHIVE) as archive:
        archive.extractall(directory)
    shutil.rmtree(directory / "cluster/data")
    store = Store(directory / "store")
    return store, max(store.path.glob(f"{LOG_PATH}/parts/0*"))


def check_released_store(cluster):
    wait_for_answers(cluster)
    make_served_model().check_cluster(cluster, "assigned")
    assert sorted(cluster.run_command("blocklist", "list").stdout.split()) == BLOCKED_IDS


@pytest.mark.parametrize("damage_part", [Path.unlink, invert_last_byte], ids=["missing", "corrupt"])
def test_released_store_falls_back_to_an_older_checkpoint(tmp_path, damage_part):
    store, part_path = extract_released_store(tmp_path)
    damage_part(part_path)
    with Cluster(tmp_path / "cluster", store, **CLUSTER_FLAGS) as cluster:
        check_released_store(cluster)
        cluster.run_command("gc", f"--store={store.uri}", "--min-age=0s")
        restart_with_empty_disks(cluster, store)
        check_released_store(cluster)


@pytest.mark.parametrize(
    ("missing_positions", "missing_pattern", "end_position"),
    [
        (range(700, 2000), None, 1000),
        (range(700, 2000), "parts/*1000-*", 699),
        (range(990, 1010), "checkpoints/*1000", 989),
        (range(1050, 1051), None, 1049),
    ],
    ids=["unannounced_checkpoint", "missing_part", "gap_around_checkpoint", "gap"],
)
def test_partial_copy_of_a_released_store_restores_to_a_prefix(
    tmp_path, request, missing_positions, missing_pattern, end_position
):
    store = extract_released_store(tmp_path)[0]
    for position in missing_positions:
        (store.path / f"{LOG_PATH}/log/{position:020}").unlink(missing_ok=True)
    if missing_pattern:
        (path,) = store.path.glob(f"{LOG_PATH}/{missing_pattern}")
        path.unlink()
    if end_position == 989:
        directory, store = store.path, request.getfixturevalue("s3_store")
        upload_objects(directory, list_keys(directory), store)
    cluster = Cluster(tmp_path / "cluster", store, **CLUSTER_FLAGS)
    with cluster:
        cluster.run_command("restore")
        flags = [f"--store={store.uri}", "--min-age=0s"]
        cluster.run_command("gc", *flags, environment=store.environment)
        restart_with_empty_disks(cluster, store)
        wait_for_answers(cluster)
        sequence = send_write(cluster.routers[0], {"producer_id": PRODUCER_ID}).last_sequence
        # Commands and the announcements of checkpoints have the other positions.
        assert end_position - 12 <= sequence < end_position
        make_prefix_model(sequence).check_cluster(cluster, "assigned")


def test_start_lists_no_entry_that_the_checkpoint_replaces(tmp_path, mock_s3):
    directory = extract_released_store(tmp_path)[0].path
    for key in list_keys(directory):
        mock_s3.put_object(key, (directory / key).read_bytes())
    checkpoint_name = max(directory.glob(f"{LOG_PATH}/checkpoints/0*")).name
    queries = []
    mock_s3.intercept_request = lambda request: queries.append(request.query)
    with Cluster(tmp_path / "cluster", mock_s3.make_store(), **CLUSTER_FLAGS) as cluster:
        check_released_store(cluster)
    prefix = f"{LOG_PATH}/log/"
    start_keys = {
        query.get("start-after", "") for query in queries if query.get("prefix") == prefix
    }
    assert min(start_keys) >= prefix + checkpoint_name


def test_corrupt_part_is_repaired_from_a_server_or_reported(tmp_path):
    store, part_path = extract_released_store(tmp_path)
    with Cluster(tmp_path / "cluster", store, **CLUSTER_FLAGS) as cluster:
        check_released_store(cluster)
        cluster.run_command("gc", f"--store={store.uri}", "--min-age=0s")
        erased, holder = cluster.servers
        wait_until(lambda: any(holder.data_directory.rglob(part_path.name)), "a copy of the part")
        content = part_path.read_bytes()
        invert_last_byte(part_path)
        holder.kill()
        erased.erase_data()
        erased.restart(wait_until_ready=False)
        assert part_path.name in wait_for_problem(cluster, "log_damaged")
        holder.restart(wait_until_ready=False)
        cluster.wait_for_status(lambda status: "log_damaged" not in list_problems(status))
        assert part_path.read_bytes() == content
        check_released_store(cluster)


def test_leader_reads_no_name_of_an_entry_that_the_checkpoint_replaces(tmp_path):
    store = extract_released_store(tmp_path)[0]
    checkpoint_name = max(store.path.glob(f"{LOG_PATH}/checkpoints/0*")).name
    old_names = {
        path.name for path in store.path.glob(f"{LOG_PATH}/log/0*") if path.name < checkpoint_name
    }
    assert old_names
    trace_path = tmp_path / "trace"
    with Cluster(tmp_path / "cluster", store, **CLUSTER_FLAGS) as cluster:
        (controller,) = cluster.controllers
        # With --daemonize, the controller remains the process that the harness starts and ends.
        flags = ["--daemonize", "--follow-forks", "--seccomp-bpf", "--no-abbrev", "--decode-fds"]
        flags += ["--trace=getdents64", f"--output={trace_path}"]
        controller.argv = [find_tool("strace"), *flags, *controller.argv]
        controller.restart()
        cluster.run_command("blocklist", "add", "SKU-1")
    trace = trace_path.read_text()
    assert f"{LOG_PATH}/checkpoints" in trace
    read_names = old_names & set(re.findall(r'd_name="([^"]*)"', trace))
    # A checkpoint has the name of its last entry.
    read_names -= {path.name for path in store.path.glob(f"{LOG_PATH}/checkpoints/0*")}
    check_guarantee(not read_names, f"the leader read the names of {len(read_names)} old entries")


def test_restore_recovers_the_entries_after_one_that_is_lost_everywhere(store, start_cluster):
    cluster = start_cluster_with_takedown(store, start_cluster, servers=1, replicas=1)
    (server,) = cluster.servers
    positions = [delete_item(server, item_id) for item_id in (4, 5, 6)]

    def list_copies(directory, position):
        return list(directory.glob(f"**/log/{position:020}"))

    wait_until(lambda: list_copies(server.data_directory, positions[-1]), "the server's copy")
    processes = [*cluster.controllers, server]
    for process in processes:
        process.kill()
    for path in store.path.glob(f"{LOG_PATH}/log/0*"):
        if int(path.name) >= positions[1]:
            path.unlink()
    (path,) = list_copies(server.data_directory, positions[1])
    invert_last_byte(path)
    restart_processes(processes)
    wait_for_live_nodes(cluster, 1)
    wait_for_problem(cluster, "restore_needed")
    output = cluster.run_command("restore", expected_status=1).stdout
    assert f"left out: the entry at lost position {positions[1]}," in output
    cluster.run_command("restore")
    check_items_are_absent(cluster, [1, 4])
    assert not is_item_returned(cluster, server, 6), "the delete of item 6 is lost"

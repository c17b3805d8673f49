"""No rollout, refresh, rollback or gc undoes a write, and a newer export replaces one."""

import os
import subprocess
from dataclasses import replace
from functools import partial

import numpy as np
import pytest
from harness import wait_until
from harness.item_model import (
    SHARD_COUNT,
    SPACES,
    create_space,
    draw_changes,
    list_items,
    make_add_vector,
    make_delete,
    make_item_model,
    make_put,
    make_update,
)
from harness.shop import COLLIDING_IDS
from harness.store import read_manifest

OLD_SPACE, NEW_SPACE = SPACES


@pytest.fixture
def model():
    return make_item_model()


@pytest.fixture
def cluster(store, start_cluster, model):
    return start_with_model(store, start_cluster, model)


def start_with_model(store, start_cluster, model, **build_options):
    model.build_export(store, "v1", **build_options)
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    create_space(cluster, NEW_SPACE)
    return cluster


def write_each_kind(cluster, model, first_id=0):
    """Deletes an item, adds one, and changes a vector, a price and a tag, in both spaces."""
    ids = list(model.items)[first_id:]
    new_id = f"new-{first_id}" if model.has_string_ids else 10**6 + first_id
    model.write_changes(
        cluster,
        make_delete(ids[0]),
        make_put(new_id, 10**6 + first_id, SPACES),
        make_update(ids[1], 10**7 + first_id, SPACES),
        make_update(ids[2], price=123.25),
        make_update(ids[3], remove_tags=["stock=yes"]),
        make_update(ids[3], add_tags=["stock=no"]),
    )


def collect_garbage(cluster):
    for path in cluster.store.path.rglob("*"):
        os.utime(path, (0, 0))
    cluster.run_command("gc", f"--store={cluster.store.uri}", "--min-age=0s")


@pytest.mark.parametrize("has_string_ids", [False, True])
@pytest.mark.parametrize("space", SPACES)
def test_export_from_before_the_changes_serves_them(store, start_cluster, space, has_string_ids):
    model = make_item_model(has_string_ids=has_string_ids)
    cluster = start_with_model(store, start_cluster, model)
    model.build_export(store, "stale", space)
    write_each_kind(cluster, model)
    model.check_cluster(cluster, "v1")
    cluster.run_command("rollout", "stale")
    model.check_cluster(cluster, "stale", space)
    cluster.run_command("rollout", "v1", "--force")
    model.check_cluster(cluster, "v1")


def test_export_that_caught_an_intermediate_price_serves_the_last_one(store, cluster, model):
    start_position = model.log_position
    model.write_changes(cluster, make_update(5, price=11.0))
    replace(model, log_position=start_position).build_export(store, "during")
    model.build_export(store, "between")
    model.write_changes(cluster, make_update(5, price=12.0))
    for name in ["during", "between"]:
        cluster.run_command("rollout", name)
        model.check_cluster(cluster, name)


def test_prices_survive_an_older_export_of_another_float_type(store, cluster, model):
    model.build_export(store, "stale", price_type=np.float64)
    model.write_changes(cluster, *(make_update(row, price=17.49) for row in range(100)))
    cluster.run_command("rollout", "stale")
    assert list(list_items(cluster.routers[0]).attributes[0].doubles).count(17.49) == 100
    model.check_cluster(cluster, "stale")


def test_older_export_in_a_new_space_never_serves_the_vector_before_an_edit(store, cluster, model):
    model.build_export(store, "v2", NEW_SPACE)
    model.write_changes(cluster, make_update(5, 777, price=3.5), make_put(10**6, 778))
    cluster.run_command("rollout", "v2", "--hold")
    missing_ids = cluster.run_command("missing-vectors", f"--space={NEW_SPACE}").stdout
    assert sorted(missing_ids.split()) == ["1000000", "5"]
    cluster.run_command("activate", "v2", "--max-missing-vectors=2")
    assert 5 not in list_items(cluster.routers[0], NEW_SPACE).ids
    model.check_cluster(cluster, "v2", NEW_SPACE)

    model.write_changes(
        cluster, make_add_vector(5, 777, NEW_SPACE), make_add_vector(10**6, 778, NEW_SPACE)
    )
    assert cluster.run_command("missing-vectors", f"--space={NEW_SPACE}").stdout == ""
    model.check_cluster(cluster, "v2", NEW_SPACE)
    cluster.run_command("rollback", "--from=v2")
    model.check_cluster(cluster, "v1")


@pytest.mark.parametrize("is_retired", [False, True])
def test_rollbacks_keep_the_changes_of_both_sides_of_a_rollout(store, cluster, model, is_retired):
    write_each_kind(cluster, model)
    model.build_export(store, "v2", NEW_SPACE)
    cluster.run_command("rollout", "v2", "--retain=1h")
    for step, (source, target) in enumerate([("v2", "v1"), ("v1", "v2"), ("v2", "v1")], 1):
        if is_retired:
            cluster.run_command("retire")
        write_each_kind(cluster, model, 10 * step)
        cluster.run_command("rollback", f"--from={source}")
        model.check_cluster(cluster, target, SPACES[target == "v2"])


def test_clients_of_the_previous_space_get_no_deleted_item(store, cluster, model):
    model.build_export(store, "v2", NEW_SPACE)
    cluster.run_command("rollout", "v2", "--retain=1h")
    for step in range(10):
        best_ids = list_items(cluster.routers[0]).ids[:5]
        model.write_changes(cluster, *map(make_delete, best_ids), make_update(step, price=0.5))
        for router in cluster.routers:
            response = list_items(router, OLD_SPACE)
            assert response.version == "v1"
            model.check_listing(response)


def test_changes_survive_newer_versions_and_gc(store, cluster, model):
    stale_model = model.copy()
    write_each_kind(cluster, model)
    stale_model.build_export(store, "stale")
    for name in ["v2", "v3", "v4"]:
        model.build_export(store, name)
        cluster.run_command("rollout", name)
        cluster.run_command("retire")
    cluster.run_command("rollout", "stale", "--hold")
    collect_garbage(cluster)
    assert not (store.path / "manifests/v1.json").exists()
    for node in cluster.nodes:
        node.erase_data()
    for node in cluster.nodes:
        node.restart(wait_until_ready=False)
    # Until the nodes report again, the leader takes their lost replicas for warm.
    for node in cluster.nodes:
        wait_until(node.is_ready, "the node's replicas")
    for router in cluster.routers:
        for version in ["v4", "stale"]:
            search = partial(cluster.try_search, np.ones(16), router=router, version=version)
            wait_until(search, f"an answer of {version}")
    cluster.run_command("activate", "stale")
    model.check_cluster(cluster, "stale")
    cluster.run_command("rollback", "--from=stale")
    model.check_cluster(cluster, "v4")
    collect_garbage(cluster)


def test_export_older_than_the_collected_log_is_refused_or_gets_its_changes(store, cluster, model):
    stale_model = model.copy()
    write_each_kind(cluster, model)
    for name in ["v2", "v3", "v4"]:
        model.build_export(store, name)
        cluster.run_command("rollout", name)
        cluster.run_command("retire")
    stale_model.build_export(store, "stale")
    stale_manifest = (store.path / "manifests/stale.json").read_bytes()
    objects = {path: path.read_bytes() for path in store.path.glob("objects/*")}
    collect_garbage(cluster)
    # As if the build had begun before gc, and ended after it.
    for path, content in (objects | {store.path / "manifests/stale.json": stale_manifest}).items():
        if not path.exists():
            path.write_bytes(content)
    rollout = cluster.run_command("rollout", "stale", "--force", expected_status=None)
    assert rollout.returncode == 0 or "log" in rollout.stderr
    model.check_cluster(cluster, "v4" if rollout.returncode else "stale")


def test_no_row_of_a_large_write_is_lost_in_a_rollout(store, start_cluster):
    model = make_item_model(20_000)
    cluster = start_with_model(store, start_cluster, model, index="ivf")
    model.build_export(store, "stale", index="ivf")
    assert read_manifest(store, "stale")["index_type"] == "ivf"
    for first_id in range(0, 9000, 3000):
        rows = range(first_id, first_id + 3000)
        model.write_changes(
            cluster, *(make_update(row, 10**6 + row, add_tags=["recalled"]) for row in rows)
        )
    # Most of these ids are not in the catalog.
    for first_id in range(19_980, 100_000, 10_000):
        model.write_changes(cluster, *map(make_delete, range(first_id, first_id + 10_000)))
    model.check_cluster(cluster, "v1", routers=cluster.routers[:1])
    cluster.run_command("rollout", "stale")
    model.check_cluster(cluster, "stale", routers=cluster.routers[:1])


def test_item_that_was_deleted_and_added_again_is_served_once(store, cluster, model):
    model.build_export(store, "before")
    model.write_changes(cluster, make_delete(0))
    model.build_export(store, "between")
    model.write_changes(cluster, make_put(0, 0))
    model.build_export(store, "after")
    for name in ["before", "between", "after"]:
        cluster.run_command("rollout", name)
        model.check_cluster(cluster, name)


def test_newer_export_replaces_earlier_changes_until_it_is_rolled_back(store, cluster, model):
    repaired_model = model.copy()
    write_each_kind(cluster, model)
    repaired_model.log_position = model.log_position
    repaired_model.build_export(store, "repaired")
    cluster.run_command("rollout", "repaired")
    later_change = make_update(20, price=7.5)
    repaired_model.write_changes(cluster, later_change)
    repaired_model.check_cluster(cluster, "repaired")
    cluster.run_command("rollback", "--from=repaired")
    model.apply_changes([later_change])
    model.check_cluster(cluster, "v1")


def test_held_version_follows_the_changes_until_its_activation(store, cluster, model):
    model.build_export(store, "v2", NEW_SPACE)
    write_each_kind(cluster, model)
    cluster.run_command("rollout", "v2", "--hold")
    write_each_kind(cluster, model, 10)
    cluster.run_command("activate", "misspelt", expected_status=1)
    cluster.run_command("rollback", "--from=misspelt", expected_status=None)
    model.check_cluster(cluster, "v1")
    cluster.run_command("activate", "v2")
    model.check_cluster(cluster, "v2", NEW_SPACE)


def test_changes_during_staging_are_in_the_activated_version(store, cluster, model):
    model.build_export(store, "v2", NEW_SPACE)
    # A named pipe in a node's cache blocks its load of one segment.
    digest = read_manifest(store, "v2")["segments"][0]["blob"]["digest"]
    pipe_path = cluster.nodes[0].data_directory / "blobs" / digest
    os.mkfifo(pipe_path)
    with cluster.start_command("rollout", "v2", stdout=subprocess.DEVNULL) as rollout:
        cluster.wait_for_phase("staging")
        model.write_changes(cluster, *draw_changes(model, np.random.default_rng(1), 100, SPACES))
        pipe_path.write_bytes(b"")
        errors = rollout.communicate()[1]
    assert rollout.returncode == 0, errors
    for node in cluster.nodes[1:]:
        node.terminate()
    wait_until(lambda: cluster.try_search(np.ones(16), space=NEW_SPACE), "an answer from one node")
    model.check_cluster(cluster, "v2", NEW_SPACE)


@pytest.mark.parametrize("has_string_ids", [False, True])
@pytest.mark.parametrize("is_assigned", [False, True])
def test_refreshes_neither_lose_nor_duplicate_an_item(
    store, start_cluster, is_assigned, has_string_ids
):
    model = make_item_model(has_string_ids=has_string_ids)
    random = np.random.default_rng(3)
    shards = {}

    def assign_shards(export):
        """An assigned item keeps its shard, which is mostly not its hash shard."""
        for item_id in export.items:
            shards.setdefault(item_id, int(random.integers(SHARD_COUNT)))
        return shards if is_assigned else None

    cluster = start_with_model(store, start_cluster, model, assignment=assign_shards(model))
    base = "v1"
    for step, refreshed_shards in enumerate([[0], [1, 2], [0, 3], [4, 5], [1]]):
        older_export = model.copy()
        model.write_changes(cluster, *draw_changes(model, random, 150))
        export = older_export if step % 2 else model.copy()
        model.write_changes(cluster, *draw_changes(model, random, 150))
        name = f"refresh-{step}"
        export.build_export(
            store,
            name,
            assignment=assign_shards(export),
            base=base,
            refresh_shards=refreshed_shards,
        )
        cluster.run_command("rollout", name)
        model.check_cluster(cluster, name)
        # The new items, whichever shard holds them now, and items that an export has dropped.
        ids = [*list(model.items)[-40:], *sorted(older_export.items.keys() - model.items.keys())]
        model.write_changes(cluster, *(make_put(item_id, step + 10**6) for item_id in ids[::2]))
        model.write_changes(cluster, *(make_update(item_id, price=2.5) for item_id in ids[1::2]))
        model.check_cluster(cluster, name)
        model.check_listing(list_items(cluster.routers[0], version=base))
        base = name


@pytest.mark.parametrize("is_assigned", [False, True])
@pytest.mark.parametrize("stored_count", [0, 1, 2])
def test_string_ids_with_one_hash_are_different_items(
    store, start_cluster, stored_count, is_assigned
):
    model = make_item_model(has_string_ids=True)
    puts = [make_put(item_id, 10**6 + row) for row, item_id in enumerate(COLLIDING_IDS)]
    model.apply_changes(puts[:stored_count])
    assignment = {
        key: (int(shard) + 1) % SHARD_COUNT for key, shard in model.get_hash_shards().items()
    }
    options = {"assignment": assignment if is_assigned else None}
    cluster = start_with_model(store, start_cluster, model, **options)
    model.build_export(store, "stale", **options)
    for changes in [puts[stored_count:], [make_delete(COLLIDING_IDS[0])], puts[:1]]:
        model.write_changes(cluster, make_update(COLLIDING_IDS[1], price=4.5), *changes)
        model.check_cluster(cluster, "v1")
    model.write_changes(cluster, make_delete(COLLIDING_IDS[1]))
    cluster.run_command("rollout", "stale")
    model.check_cluster(cluster, "stale")

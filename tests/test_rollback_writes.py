"""No rollout, refresh, activation or rollback undoes a write, however old the version's export."""

from dataclasses import replace

import lockstep
import numpy as np
import pytest
from harness import make_catalog
from harness.binary import BINARY
from harness.blocked_reads import BlockedFile, get_manifest_blob_path
from harness.commands import run_commands
from harness.write_calls import make_vector, write_changes

ITEM_COUNT = 600
VECTORS = make_catalog(ITEM_COUNT).vectors
QUERY = VECTORS[0]
INTEGER_IDS = list(range(ITEM_COUNT))
STRING_IDS = [f"SKU-{row}" for row in range(ITEM_COUNT)]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=2, replicas=2, routers=1)


def build_export(store, name, space="a", ids=INTEGER_IDS, price=20.0, **options):
    prices = [price] * len(ids) if isinstance(price, str) else np.full(len(ids), price)
    options |= {"ids": ids, "attributes": {"price": prices}, "tags": [["new"]] * len(ids)}
    lockstep.build_version(
        store.uri, name, space, VECTORS, binary=BINARY, log_position=0, **options
    )


def read_items(cluster, version, space="a", **options):
    """Returns the score and the price of every item of the active version, by id."""
    with lockstep.Client([cluster.routers[0].grpc_address], timeout_s=30) as client:
        answer = client.search(QUERY, 1000, space=space, return_attributes=["price"], **options)
    assert answer.version == version
    values = zip(answer.scores, answer.attributes["price"].tolist(), strict=True)
    return dict(zip(answer.string_ids or map(str, answer.ids), values, strict=True))


@pytest.mark.parametrize("is_retired", [False, True], ids=["resident", "retired"])
@pytest.mark.parametrize(
    ("ids", "new_space"), [(INTEGER_IDS, "a"), (STRING_IDS, "b")], ids=["integers", "strings"]
)
def test_rollback_and_its_reversal_keep_the_writes_of_every_phase(
    store, cluster, ids, new_space, is_retired
):
    build_export(store, "v1", ids=ids, price=np.float64(19))
    build_export(store, "v2", new_space, ids=ids)
    names = list(map(str, ids))
    for row, command in enumerate(["rollout v1", "rollout v2 --hold", "activate v2"]):
        run_commands(cluster, command)
        update = {"id": names[10 + row], "attributes": {"price": 80 + row}}
        write_changes(cluster, {"delete": {"id": names[row]}}, {"update": update})
    for withdrawn, version, space, price in [("v2", "v1", "a", 19), ("v1", "v2", new_space, 20)]:
        if is_retired:
            cluster.run_command("retire")
        cluster.run_command("rollback", "--from", withdrawn)
        expected = dict.fromkeys(names[3:], price) | {names[10 + n]: 80 + n for n in range(3)}
        items = read_items(cluster, version, space)
        assert {name: price for name, (_, price) in items.items()} == expected


def test_older_exports_keep_the_newest_vector_and_a_relisting(store, cluster):
    for name in ["v1", "v2", "v3"]:
        build_export(store, name, shard_count=int(name[1]))
    run_commands(cluster, "space create a --dimension=32 --unverified", "rollout v1")

    def put_item(item_id, vector):
        item = {"id": item_id, "vectors": [make_vector("a", vector)], "tags": ["used"]}
        return {"put": item | {"attributes": {"price": 5}}}

    write_changes(cluster, put_item("1000000", -QUERY), {"delete": {"id": "7"}})
    run_commands(cluster, "rollout v2")
    # The last change is so small that it looks like another run of the encoder.
    vectors = {"1000000": 2 * QUERY, "7": VECTORS[7], "0": np.float32(1.003) * QUERY}
    write_changes(cluster, *(put_item(*entry) for entry in vectors.items()))
    expected = {name: (pytest.approx(row @ QUERY, rel=1e-4), 5) for name, row in vectors.items()}
    for command, version in [
        ("rollout v3", "v3"),
        ("rollback --to v1", "v1"),
        ("rollback --to v2", "v2"),
    ]:
        run_commands(cluster, command)
        assert read_items(cluster, version, filter=lockstep.TagFilter(all_of=["used"])) == expected
        assert len(read_items(cluster, version)) == ITEM_COUNT + 1


@pytest.mark.parametrize(
    ("old_price", "export_price"),
    [
        (np.int64(20), np.float64(20)),
        (np.float64(20), np.int64(20)),
        (np.float32(19.99), np.float64(19.99)),
        (np.float64(19.99), np.float32(19.99)),
    ],
)
def test_older_export_in_another_type_keeps_a_written_price(
    store, cluster, old_price, export_price
):
    build_export(store, "v1", ids=STRING_IDS, price=old_price)
    build_export(store, "stale", ids=STRING_IDS, price=export_price)
    cluster.run_command("rollout", "v1")
    write_changes(cluster, {"update": {"id": "SKU-1", "attributes": {"price": 25}}})
    cluster.run_command("rollout", "stale")
    items = read_items(cluster, "stale")
    assert (items["SKU-1"][1], items["SKU-2"][1]) == (25, export_price)


def test_export_whose_type_cannot_hold_a_written_price_is_refused(store, cluster):
    build_export(store, "v1")
    build_export(store, "stale", price="20")
    cluster.run_command("rollout", "v1")
    write_changes(cluster, {"update": {"id": "1", "attributes": {"price": 25.5}}})
    result = cluster.run_command("rollout", "stale", "--accept-content-change", expected_status=1)
    assert "price" in result.stderr
    assert read_items(cluster, "v1")["1"][1] == 25.5


def test_held_refresh_from_an_older_export_has_every_deletion(store, cluster):
    catalog = make_catalog(ITEM_COUNT)
    base = store.build_version("v1", catalog, log_position=0)
    store.build_refresh("hourly", base, catalog.perturb_shards([0]), [0], log_position=0)
    deleted_ids = catalog.ids[catalog.shards == 0][:2].tolist()
    for command, item_id in zip(["rollout v1", "rollout hourly --hold"], deleted_ids, strict=True):
        run_commands(cluster, command)
        write_changes(cluster, {"delete": {"id": str(item_id)}})
    for command, version in [("activate hourly", "hourly"), ("rollback --from hourly", "v1")]:
        run_commands(cluster, command)
        answer = cluster.search(QUERY, k=1000)
        assert answer.version == version
        assert sorted(answer.ids) == sorted(set(catalog.ids.tolist()) - set(deleted_ids))


def test_activation_and_rollback_of_resident_versions_read_no_manifest(store, cluster):
    catalog = make_catalog()
    store.build_version("v1", catalog, log_position=0)
    store.build_version("v2", replace(catalog, space="model-b"), log_position=0)
    run_commands(cluster, "rollout v1", "rollout v2 --hold")
    write_changes(cluster, {"delete": {"id": "8"}})
    for arguments in [["activate", "v2"], ["rollback", "--from", "v2"]]:
        with BlockedFile(get_manifest_blob_path(store, "v1")) as manifest:
            command = cluster.start_command(*arguments)
            assert not manifest.wait_for_reader_or_exit(command)
        assert command.wait() == 0, command.communicate()
    assert cluster.get_status()["epoch"] == 3


@pytest.mark.slow
def test_missing_vectors_delay_activations_but_no_rollback(store, cluster):
    build_export(store, "v1")
    build_export(store, "v2", "b")
    run_commands(cluster, *(f"space create {name} --dimension=32 --unverified" for name in "ab"))
    run_commands(cluster, "rollout v1", "rollout v2 --hold")
    updates = [{"id": name, "vectors": [make_vector("a", 2 * QUERY)]} for name in ["5", "6"]]
    write_changes(cluster, *({"update": update} for update in updates))
    for flags in [[], ["--max-missing-vectors=1"]]:
        error = cluster.run_command("activate", "v2", *flags, expected_status=75).stderr
        assert "2 items" in error and "missing-vectors --space b" in error
        status = cluster.get_status()
        assert status["epoch"] == 1 and status["rollout"]["options"]["hold"]

    cluster.run_command("activate", "v2", "--max-missing-vectors=2")
    assert not {"5", "6"} & set(read_items(cluster, "v2", "b"))
    # The warning starts a minute after the write.
    cluster.wait_for_status(
        lambda status: "omits 2 items" in "".join(status["warnings"]), timeout_s=120
    )
    cluster.run_command("rollback", "--from", "v2")
    assert "omits 2 items" in cluster.run_command("rollback", "--to", "v2").stderr
    cluster.run_command("rollback", "--from", "v2")

    with cluster.start_command("rollout", "v2") as rollout:
        assert any("missing vectors of 2 items" in line for line in rollout.stderr)
        for name in ["5", "6"]:
            assert rollout.poll() is None
            write_changes(cluster, {"add_vector": {"id": name, "vector": make_vector("b", QUERY)}})
        assert rollout.wait(timeout=60) == 0
    assert read_items(cluster, "v2", "b")["5"][0] == pytest.approx(QUERY @ QUERY, rel=1e-4)
    assert cluster.get_status()["active"]["missing_vector_count"] == 0

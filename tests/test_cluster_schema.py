"""The schema belongs to the cluster: no change of version drops a write, or invalidates one."""

import lockstep
import numpy as np
import pytest
from harness import make_catalog, wait_until
from harness.binary import BINARY
from harness.blocked_reads import BlockedFile
from harness.commands import run_commands, run_refused_command
from harness.known_issues import check_guarantee, mark_known_issue
from harness.store import get_segment_path
from harness.write_calls import make_vector, send_write, write_changes
from lockstep.v1 import write_pb2

ITEM_COUNT = 600
VECTORS = make_catalog(ITEM_COUNT).vectors
DIMENSION = VECTORS.shape[1]
INTEGER_IDS = list(range(ITEM_COUNT))
STRING_IDS = [f"SKU-{row}" for row in INTEGER_IDS]
WHOLE_PRICES = np.arange(ITEM_COUNT) % 20
MISMATCH = write_pb2.CHANGE_ERROR_KIND_SCHEMA_MISMATCH


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    create_space(cluster, "a")
    return cluster


@pytest.fixture
def client(cluster):
    with lockstep.Client([cluster.routers[0].grpc_address], timeout_s=30) as client:
        yield client


def create_space(cluster, name):
    cluster.run_command("space", "create", name, f"--dimension={DIMENSION}", "--unverified")


def build_export(cluster, name, space="a", vectors=VECTORS, **options):
    position = int(cluster.run_command("log-position").stdout)
    options = {"ids": INTEGER_IDS, "shard_count": 3, "log_position": position} | options
    lockstep.build_version(cluster.store.uri, name, space, vectors, binary=BINARY, **options)


def make_update(item_id, **attributes):
    return {"update": {"id": item_id, "attributes": attributes}}


def make_put(item_id, spaces="a", **fields):
    vectors = [make_vector(space, VECTORS[0]) for space in spaces]
    return {"put": {"id": item_id, "vectors": vectors, **fields}}


def get_error(cluster, change):
    (error,) = send_write(cluster.routers[0], {"changes": [change]}).errors
    return error


def read_item(client, item_id, space="a"):
    return client.get_items([item_id], space=space).items[0]


def search_prices(client, **conditions):
    """Returns the price of each item that passes, by id."""
    answer = client.search(
        VECTORS[0],
        1000,
        space="a",
        filter=lockstep.TagFilter(**conditions),
        return_attributes=["price"],
    )
    return dict(zip(answer.ids.tolist(), answer.attributes["price"].tolist(), strict=True))


@pytest.mark.parametrize("is_retired", [False, True], ids=["resident", "retired"])
def test_rollback_to_whole_prices_serves_a_written_fraction(cluster, client, is_retired):
    build_export(cluster, "v1", attributes={"price": WHOLE_PRICES})
    build_export(cluster, "v2", attributes={"price": WHOLE_PRICES + 0.25})
    run_commands(cluster, "rollout v1", "rollout v2")
    write_changes(cluster, make_update(7, price=9.5), make_update(8, price=-0.5))
    run_commands(cluster, *["retire"] * is_retired, "rollback --from v2")
    write_changes(cluster, make_put(1000, attributes={"price": 9.75}))
    prices = dict(enumerate(WHOLE_PRICES.tolist())) | {7: 9.5, 8: -0.5, 1000: 9.75}
    assert read_item(client, 7).attributes == {"price": 9.5}
    for low, high in [(9.5, 9.5), (9, 9.6), (9.51, 10), (-1, 0), (-0.4, 9), (-1e30, 1e30)]:
        expected = {key: price for key, price in prices.items() if low <= price <= high}
        assert search_prices(client, ranges=[lockstep.Range("price", low, high)]) == expected
    condition = lockstep.Values("price", any_of=[9.5, -0.5])
    assert search_prices(client, values=[condition]) == {7: 9.5, 8: -0.5}

    rows = np.flatnonzero(lockstep.get_default_shards(INTEGER_IDS, 3) == 0)
    refresh = {"base": "v1", "refresh_shards": [0], "shard_count": None, "log_position": 0}
    attributes = {"price": WHOLE_PRICES[rows]}
    build_export(cluster, "v3", vectors=VECTORS[rows], ids=rows, attributes=attributes, **refresh)
    cluster.run_command("rollout", "v3")
    assert search_prices(client) == prices


def test_written_fractions_survive_compaction_and_a_restart_with_ivf(cluster):
    item_count, written_count = 20_000, 6000
    vectors = make_catalog(item_count + written_count, dimension=DIMENSION).vectors
    options = {"ids": range(item_count), "attributes": {"price": np.zeros(item_count, np.int64)}}
    options |= {"index": "ivf", "queries": vectors[:200], "require_index": True}
    options["shard_assignment"] = np.arange(item_count) % 3
    build_export(cluster, "v1", "a", vectors[:item_count], **options)
    run_commands(cluster, "rollout v1", "attribute create price:float64")
    prices = {item_count + row: 1 + row / 4 for row in range(written_count)}
    with lockstep.WriteClient([cluster.routers[0].grpc_address]) as writer:
        puts = [
            lockstep.Put(key, {"a": vectors[key]}, attributes={"price": price})
            for key, price in prices.items()
        ]
        for start in range(0, written_count, 1000):
            writer.write(puts[start : start + 1000], wait_until_visible=True)
    metric_name = "lockstep_node_compactions_total"
    wait_until(lambda: cluster.nodes[0].get_metric(metric_name, outcome="compacted"), "compaction")
    assert cluster.nodes[0].get_metric(metric_name, outcome="failed") == 0
    expected = {key: price for key, price in prices.items() if 500.25 <= price <= 703.6}
    price_range = lockstep.Range("price", 500.25, 703.6)
    for is_restarted in [False, True]:
        if is_restarted:
            cluster.stop()
            cluster.start()
            wait_until(lambda: cluster.try_search(VECTORS[0], space="a"), "an answer")
        with lockstep.Client([cluster.routers[0].grpc_address], timeout_s=30) as client:
            assert search_prices(client, ranges=[price_range]) == expected


def test_refresh_with_fractions_is_searched_with_ivf(cluster, client):
    ids = np.arange(20_000)
    vectors = make_catalog(len(ids), dimension=DIMENSION).vectors
    options = {"ids": ids, "index": "ivf", "queries": vectors[:200], "require_index": True}
    build_export(cluster, "v1", "a", vectors, attributes={"price": ids}, **options)
    rows = np.flatnonzero(lockstep.get_default_shards(ids, 3) == 1)
    refresh = {"base": "v1", "refresh_shards": [1], "shard_count": None, "ids": rows}
    build_export(cluster, "v2", "a", vectors[rows], attributes={"price": rows + 0.25}, **refresh)
    run_commands(cluster, "rollout v1", "rollout v2")
    prices = dict(enumerate((ids + 0.25 * np.isin(ids, rows)).tolist()))
    expected = {key: price for key, price in prices.items() if 500.25 <= price <= 703}
    assert search_prices(client, ranges=[lockstep.Range("price", 500.25, 703)]) == expected
    served = search_prices(client)
    assert served == {key: prices[key] for key in served} and len(served) == 1000


def test_held_or_active_export_with_whole_prices_takes_a_fraction(cluster, client):
    build_export(cluster, "v1", attributes={"price": WHOLE_PRICES.astype(float)})
    build_export(cluster, "v2", attributes={"price": WHOLE_PRICES})
    for item_id, command in enumerate(["rollout v1", "rollout v2 --hold", "activate v2"]):
        run_commands(cluster, command)
        write_changes(cluster, make_update(item_id, price=100.5 + item_id))
    prices = search_prices(client, ranges=[lockstep.Range("price", min=100)])
    assert prices == {0: 100.5, 1: 101.5, 2: 102.5}


@pytest.mark.parametrize("dtype", [np.float16, np.float32])
def test_narrow_float_type_serves_written_integers(cluster, client, dtype):
    build_export(cluster, "v1", attributes={"price": WHOLE_PRICES.astype(dtype)})
    cluster.run_command("rollout", "v1")
    value = 2**24 + 1
    assert get_error(cluster, make_update(1, price=value)).kind == MISMATCH
    cluster.run_command("attribute", "create", "price:int64")
    write_changes(cluster, make_update(1, price=value), make_update(2, price=value + 1000))
    assert search_prices(client, ranges=[lockstep.Range("price", value, value)]) == {1: value}
    assert read_item(client, 1).attributes == {"price": value}
    assert "cannot hold" in get_error(cluster, make_update(1, price=2**53 + 1)).message


def test_rollback_that_would_drop_a_write_needs_the_override(cluster, client):
    build_export(cluster, "v1", attributes={"size": WHOLE_PRICES}, log_position=0)
    build_export(cluster, "v2", attributes={"size": ["XL"] * ITEM_COUNT})
    run_commands(cluster, "rollout v1", "rollout v2 --accept-content-change")
    write_changes(cluster, make_update(1, size="42"), make_update(2, size=43))
    assert read_item(client, 2).attributes == {"size": "43"}
    cluster.run_command("rollback", "--from", "v2")
    assert read_item(client, 1).attributes == {"size": 42}
    assert get_error(cluster, make_update(3, size="S")).kind == MISMATCH

    cluster.run_command("rollback", "--to", "v2")
    write_changes(cluster, make_update(3, size="S"))
    message = run_refused_command(cluster, "rollback", "--from", "v2")
    assert '"size" of item "3"' in message and "--drop-unfit-changes" in message
    assert read_item(client, 3).attributes == {"size": "S"}
    cluster.run_command("rollback", "--from", "v2", "--drop-unfit-changes")
    assert read_item(client, 3).attributes == {}
    build_export(cluster, "v3", attributes={"size": WHOLE_PRICES}, log_position=0)
    cluster.run_command("rollout", "v3")


def test_held_version_that_cannot_hold_a_later_put_is_not_activated(cluster, client):
    build_export(cluster, "v1", ids=list(map(str, INTEGER_IDS)))
    build_export(cluster, "v2")
    run_commands(cluster, "rollout v1", "rollout v2 --hold --accept-content-change")
    write_changes(cluster, make_put("new"))
    assert 'id "new"' in run_refused_command(cluster, "activate", "v2")
    assert 'id "new"' in run_refused_command(cluster, "rollout", "v2", "--accept-content-change")
    cluster.run_command("abort", "v2")
    assert read_item(client, "new").state == lockstep.ItemState.LIVE


def test_put_whose_id_fits_only_a_held_version_waits_for_the_activation(cluster, client):
    build_export(cluster, "v1")
    build_export(cluster, "v2", ids=list(map(str, INTEGER_IDS)))
    cluster.run_command("rollout", "v1")
    assert get_error(cluster, make_put("new")).kind == write_pb2.CHANGE_ERROR_KIND_INVALID
    run_commands(cluster, "rollout v2 --hold --accept-content-change")
    assert get_error(cluster, make_put("new")).kind == MISMATCH
    cluster.run_command("activate", "v2")
    write_changes(cluster, make_put("new"))
    assert read_item(client, "new").state == lockstep.ItemState.LIVE


def test_names_outlive_the_version_that_brought_them(cluster, client):
    texts = ["x"] * ITEM_COUNT
    build_export(cluster, "v1")
    build_export(cluster, "v2", attributes={"brand": texts}, tags=[["color=red"]] * ITEM_COUNT)
    build_export(cluster, "v3", attributes={"used": texts, "unused": texts})
    run_commands(cluster, "rollout v1", "rollout v2", "rollback --from v2", "rollout v3 --hold")
    write_changes(cluster, make_update(1, used="y"))
    cluster.run_command("abort", "v3")
    clearing = {"update": {"id": 2, "clear_tag_fields": ["color"]}}
    write_changes(cluster, make_update(2, brand="z", used="y"), clearing)
    assert get_error(cluster, make_update(2, unused="y")).kind == MISMATCH
    cluster.run_command("rollback", "--to", "v2")
    item = read_item(client, 2)
    assert (item.attributes, item.tags) == ({"brand": "z"}, [])


def test_alias_with_other_types_leaves_writes_valid(cluster, client):
    tags = [["topic=toys"]] * ITEM_COUNT
    prices = WHOLE_PRICES + 0.5
    build_export(cluster, "v1", tags=tags, attributes={"size": WHOLE_PRICES, "price": prices})
    options = {"ids": list(map(str, INTEGER_IDS)), "tags": tags, "derived_tag_fields": ["topic"]}
    sizes = ["XL"] * ITEM_COUNT
    build_export(cluster, "b1", "b", attributes={"size": sizes, "price": WHOLE_PRICES}, **options)
    build_export(cluster, "b2", "b", attributes={"price": sizes}, **options)
    cluster.run_command("rollout", "v1")
    assert "alias default" in run_refused_command(cluster, "rollout", "b2", "--alias=trial")
    for item_id, command in enumerate(["rollout b1 --alias=trial --hold", "activate b1"]):
        run_commands(cluster, command)
        tagging = {"update": {"id": item_id, "add_tags": ["topic=sale"]}}
        write_changes(cluster, make_update(item_id, size=42, price=9.5), tagging)
    for item_id in ["0", "1"]:
        for space, size in [("a", 42), ("b", "42")]:
            item = read_item(client, item_id, space)
            assert item.attributes == {"size": size, "price": 9.5}
            assert item.tags == ["topic=sale", "topic=toys"]
    for change in [make_put("new"), make_update(1, size="XL")]:
        assert "active version v1" in get_error(cluster, change).message


def test_new_vectors_need_one_in_an_active_space(cluster, client):
    create_space(cluster, "b")
    build_export(cluster, "v1")
    build_export(cluster, "v2", "b")
    cluster.run_command("rollout", "v1")
    assert get_error(cluster, make_put(1, "b")).kind == MISMATCH
    write_changes(cluster, {"add_vector": {"id": 1, "vector": make_vector("b", VECTORS[1])}})
    cluster.run_command("rollout", "v2")
    assert get_error(cluster, make_put(1, "a")).kind == MISMATCH
    cluster.run_command("retire")
    update = {"update": make_put(1, "a")["put"]}
    assert get_error(cluster, update).kind == write_pb2.CHANGE_ERROR_KIND_RETIRED_SPACE
    write_changes(cluster, make_put(2, "ab"))
    assert len(client.search(VECTORS[0], 1000, space="b").ids) == ITEM_COUNT


@pytest.mark.parametrize("first", ["ordinary", "derived"])
def test_tag_writes_keep_their_meaning_when_a_field_changes_its_kind(cluster, client, first):
    tags = [["new", "topic=toys"]] * ITEM_COUNT
    build_export(cluster, "ordinary", tags=tags)
    build_export(cluster, "derived", tags=tags, derived_tag_fields=["topic"])
    cluster.run_command("rollout", first)
    vector = make_vector("a", VECTORS[0])
    if first == "ordinary":
        retagging = {"clear_tag_fields": ["topic"], "add_tags": ["topic=adult"]}
        expected = [["new", "topic=adult"], ["new", "topic=toys"], []]
    else:
        retagging = {"vectors": [vector | {"tags": ["topic=adult"]}]}
        expected = [["new", "topic=adult"], ["new"], ["topic=toys"]]
    updates = [retagging, {"vectors": [vector]}, {"clear_tags": True}]
    write_changes(cluster, *({"update": {"id": key, **value}} for key, value in enumerate(updates)))
    assert [item.tags for item in client.get_items([0, 1, 2]).items] == expected
    cluster.run_command("rollout", "derived" if first == "ordinary" else "ordinary")
    write_changes(cluster, {"update": {"id": 3, **retagging}})
    assert [item.tags for item in client.get_items(range(4)).items] == [*expected, expected[0]]


def clear_topic_before_a_change_of_space(cluster, client, other_tags=()):
    """Returns the item's tags in a version that derives `topic` and `mood`."""
    build_export(cluster, "v1", tags=[["topic=toys", *other_tags]] * ITEM_COUNT)
    cluster.run_command("rollout", "v1")
    tags = [["topic=toys", "mood=calm", *other_tags]] * ITEM_COUNT
    build_export(cluster, "v2", "b", tags=tags, derived_tag_fields=["topic", "mood"])
    write_changes(cluster, {"update": {"id": 1, "add_tags": ["topic=adult"]}})
    write_changes(cluster, {"update": {"id": 1, "clear_tags": True}})
    assert read_item(client, 1).tags == []
    cluster.run_command("rollout", "v2")
    return read_item(client, 1, "b").tags


def test_cleared_tag_stays_cleared_in_a_new_space_that_derives_its_field(cluster, client):
    assert clear_topic_before_a_change_of_space(cluster, client) == ["mood=calm"]


@pytest.mark.parametrize("unfit_part", ["value", "id"])
def test_version_that_cannot_hold_a_pending_item_is_refused(cluster, client, unfit_part):
    create_space(cluster, "b")
    fitting = {"ids": list(map(str, INTEGER_IDS)), "attributes": {"size": ["S"] * ITEM_COUNT}}
    build_export(cluster, "v1", **fitting)
    cluster.run_command("rollout", "v1")
    write_changes(cluster, make_put("new", attributes={"size": "XL"}))
    unfit = {"ids": INTEGER_IDS} if unfit_part == "id" else {"attributes": {"size": WHOLE_PRICES}}
    build_export(cluster, "v2", "b", **fitting | unfit)
    message = run_refused_command(cluster, "rollout", "v2", "--hold", "--accept-content-change")
    assert 'cannot hold item "new"' in message
    build_export(cluster, "v3", "b", **fitting)
    cluster.run_command("rollout", "v3", "--hold")
    write_changes(cluster, {"add_vector": {"id": "new", "vector": make_vector("b", VECTORS[0])}})
    cluster.run_command("activate", "v3")
    assert read_item(client, "new", "b").attributes == {"size": "XL"}


def test_pending_item_keeps_the_tags_of_a_field_that_the_new_space_does_not_derive(cluster, client):
    create_space(cluster, "b")
    build_export(cluster, "v1", tags=[["topic=toys"]] * ITEM_COUNT, derived_tag_fields=["topic"])
    cluster.run_command("rollout", "v1")
    vector = make_vector("a", VECTORS[0]) | {"tags": ["topic=adult"]}
    write_changes(cluster, {"update": {"id": 1, "vectors": [vector]}})
    tags = [["topic=toys"]] * (ITEM_COUNT - 2)
    build_export(cluster, "v2", "b", VECTORS[2:], ids=INTEGER_IDS[2:], tags=tags)
    cluster.run_command("rollout", "v2", "--max-missing-vectors=1")
    vector = make_vector("b", VECTORS[0])
    write_changes(cluster, *({"add_vector": {"id": key, "vector": vector}} for key in (0, 1)))
    items = client.get_items([0, 1], space="b").items
    assert [item.tags for item in items] == [["topic=toys"], ["topic=adult"]]


def test_written_float32_means_its_shortest_decimal(cluster, client):
    build_export(cluster, "v1", attributes={"price": WHOLE_PRICES.astype(np.float32)})
    build_export(cluster, "v2", attributes={"price": WHOLE_PRICES.astype(np.float64)})
    run_commands(cluster, "rollout v1", "rollout v2 --hold")
    prices = [np.float32(19.99), 19.99, 19.123456789]
    for item_id, price in enumerate(prices):
        lockstep.write_columns(
            ids=[item_id],
            attributes={"price": np.array([price])},
            cluster=cluster.cluster_file,
            binary=BINARY,
        )
    with lockstep.WriteClient([cluster.routers[0].grpc_address]) as writer:
        writer.write([lockstep.Update(3, attributes={"price": prices[0]})], wait_until_visible=True)
    cluster.run_command("activate", "v2")
    for bound in prices[:2]:
        passing = search_prices(client, ranges=[lockstep.Range("price", bound, bound)])
        assert passing == dict.fromkeys([0, 1, 3], 19.99)
    assert read_item(client, 2).attributes == {"price": prices[2]}


def test_hash_of_a_string_id_is_not_taken_for_another_string(cluster, client):
    build_export(cluster, "v1", ids=STRING_IDS)
    cluster.run_command("rollout", "v1")
    answer = client.search(VECTORS[0], 1, space="a")
    with lockstep.WriteClient([cluster.routers[0].grpc_address]) as writer:
        with pytest.raises(lockstep.InvalidArgumentError, match="string_ids"):
            writer.write([lockstep.Delete(answer.ids[0])])
        with pytest.raises(lockstep.InvalidArgumentError, match="string_ids"):
            client.get_items(answer.ids)
        spelled_id = str(answer.ids[0])
        writer.write([lockstep.Put(spelled_id, {"a": VECTORS[1]})], wait_until_visible=True)
    assert read_item(client, spelled_id).state == lockstep.ItemState.LIVE
    assert "string_ids" in get_error(cluster, {"delete": {"id": int(spelled_id)}}).message


def test_space_of_an_aborted_rollout_ends_unless_a_write_used_it(cluster):
    probes = np.eye(8, DIMENSION, dtype=np.float32)
    build_export(cluster, "v1")
    build_export(cluster, "narrow", "b", vectors=VECTORS[:, :4].copy())
    build_export(cluster, "b1", "b", probes=probes)
    run_commands(cluster, "rollout v1", "rollout narrow --hold", "abort narrow")
    cluster.run_command("rollout", "b1", "--hold")
    body = {
        "changes": [make_put(1, "ab")],
        "probes": [{"space": "b", "values": probes.ravel().tolist()}],
    }
    assert not send_write(cluster.routers[0], body).errors
    cluster.run_command("abort", "b1")
    assert not send_write(cluster.routers[0], body).errors


def test_space_gets_no_probes_that_contradict_its_versions(cluster, tmp_path):
    probes = np.eye(8, DIMENSION, dtype=np.float32)
    build_export(cluster, "v1")
    build_export(cluster, "v2", probes=probes)
    run_commands(cluster, "rollout v1", "rollout v2")
    command = ["space", "create", "a", f"--dimension={DIMENSION}", "--probes", tmp_path / "p.npy"]
    np.save(command[-1], -probes)
    assert "version v2" in run_refused_command(cluster, *command)
    np.save(command[-1], probes)
    cluster.run_command(*command)


@pytest.mark.parametrize("is_first", [False, True], ids=["existing_alias", "new_alias"])
def test_alias_delete_aborts_a_rollout_that_is_being_validated(cluster, is_first):
    for name, space in [("v1", "a"), ("b1", "b")]:
        build_export(cluster, name, space)
    build_export(cluster, "c1", "c", vectors=-VECTORS)
    run_commands(cluster, "rollout v1", *["rollout b1 --alias=trial"] * (not is_first))

    def is_validating(status):
        rollouts = [alias["rollout"] for alias in status["aliases"] if alias["rollout"]]
        return any(rollout["phase"] == "validating" for rollout in rollouts)

    with BlockedFile(get_segment_path(cluster.store, "c1", 0, "ids")):
        rollout = cluster.start_command("rollout", "c1", "--alias=trial")
        cluster.wait_for_status(is_validating)
        cluster.run_command("alias", "delete", "trial")
    assert "aborted by the alias delete command" in rollout.communicate()[1]
    assert [alias["alias"] for alias in cluster.get_status()["aliases"]] == ["default"]


def test_export_without_a_negative_id_keeps_signed_ids(cluster, client):
    build_export(cluster, "v1", ids=[-1, *INTEGER_IDS[1:]])
    cluster.run_command("rollout", "v1")
    build_export(cluster, "v2")
    write_changes(cluster, make_put(-41))
    cluster.run_command("rollout", "v2")
    write_changes(cluster, make_put(-42))
    ids = client.search(VECTORS[0], 1000, space="a").ids
    assert sorted(ids) == [-42, -41, *INTEGER_IDS]
    build_export(cluster, "v3", ids=[2**63, *INTEGER_IDS[1:]])
    cluster.run_command("rollout", "v3")
    assert read_item(client, 2**63).state == lockstep.ItemState.LIVE


@mark_known_issue("a version with unsigned ids cannot serve a negative one")
def test_negative_id_stays_valid_after_a_rollback_to_unsigned_ids(cluster):
    build_export(cluster, "v1")
    build_export(cluster, "v2", ids=[-1, *INTEGER_IDS[1:]])
    run_commands(cluster, "rollout v1", "rollout v2", "rollback --from v2")
    errors = send_write(cluster.routers[0], {"changes": [make_put(-42)]}).errors
    assert all(error.kind == MISMATCH for error in errors)
    check_guarantee(not errors, errors)


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_refresh_of_whole_prices_takes_an_exported_fraction(cluster, client, dtype):
    build_export(cluster, "v1", attributes={"price": WHOLE_PRICES})
    cluster.run_command("rollout", "v1")
    rows = np.flatnonzero(lockstep.get_default_shards(INTEGER_IDS, 3) == 0)
    exported_prices = np.resize([19.99, 3, -0.5], len(rows))
    refresh = {"base": "v1", "refresh_shards": [0], "shard_count": None, "ids": rows}
    attributes = {"price": exported_prices.astype(dtype)}
    build_export(cluster, "v2", vectors=VECTORS[rows], attributes=attributes, **refresh)
    prices = dict(enumerate(WHOLE_PRICES.tolist()))
    prices |= dict(zip(rows.tolist(), exported_prices.tolist(), strict=True))
    cluster.store.run_rebuild("v3", "v2")
    for item_id, name in enumerate(["v2", "v3"]):
        cluster.run_command("rollout", name)
        write_changes(cluster, make_update(item_id, price=9.5))
        prices[item_id] = 9.5
        for low, high in [(19.99, 19.99), (-1, 3), (3, 19.9), (-1e30, 1e30)]:
            expected = {key: price for key, price in prices.items() if low <= price <= high}
            assert search_prices(client, ranges=[lockstep.Range("price", low, high)]) == expected
        expected = {key: price for key, price in prices.items() if price == 19.99}
        assert search_prices(client, values=[lockstep.Values("price", any_of=[19.99])]) == expected


def test_deletion_by_a_hash_as_text_is_applied_or_refused(cluster, client):
    build_export(cluster, "v1", ids=STRING_IDS)
    cluster.run_command("rollout", "v1")
    answer = client.search(VECTORS[0], 1, space="a")
    body = {"changes": [{"delete": {"id": str(answer.ids[0])}}], "wait_until_visible": True}
    errors = send_write(cluster.routers[0], body).errors
    state = read_item(client, answer.string_ids[0]).state
    check_guarantee(errors or state == lockstep.ItemState.ABSENT, state)


@pytest.mark.parametrize("transport", ["grpc", "http"])
def test_hash_as_text_is_refused_and_a_string_id_of_20_digits_is_not(cluster, client, transport):
    numeric_ids = [str(2**64 - 1 - index) for index in range(2500)]
    build_export(cluster, "v1", ids=[*STRING_IDS[:-1], numeric_ids[0]])
    build_export(cluster, "trial", "b", ids=[f"TRIAL-{row}" for row in INTEGER_IDS])
    run_commands(cluster, "rollout v1", "rollout trial --alias=trial")
    write_changes(cluster, make_put("NEW"))
    answer = client.search(VECTORS[0], ITEM_COUNT + 1, space="a")
    hashes = dict(zip(answer.string_ids, map(str, answer.ids), strict=True))
    changes = [
        {"delete": {"id": hashes["SKU-0"]}},
        {"update": {"id": hashes["NEW"], "add_tags": ["sale"]}},
        {"delete": {"id": str(client.search(VECTORS[0], 1, space="b").ids[0])}},
        *({"delete": {"id": item_id}} for item_id in ["SKU-0", *numeric_ids]),
    ]
    body = {"changes": changes, "producer_id": "shop", "sequence": 1, "wait_until_visible": True}
    # In the repetition, the first id is the hash of no item any more.
    for _ in range(2):
        errors = send_write(cluster.routers[0], body, transport).errors
        assert [error.index for error in errors] == [0, 1, 2]
        assert all("string_ids" in error.message for error in errors)
    assert read_item(client, numeric_ids[0]).state == lockstep.ItemState.ABSENT


def test_write_of_a_20_digit_string_id_needs_no_node(cluster):
    build_export(cluster, "v1", ids=STRING_IDS)
    cluster.run_command("rollout", "v1")
    for node in cluster.nodes:
        node.kill()
    body = {"changes": [{"delete": {"id": str(2**64 - 1)}}]}
    assert not send_write(cluster.routers[0], body).errors


def test_cleared_tag_stays_cleared_in_a_new_space_with_many_fields(cluster, client):
    other_tags = [f"facet_number_{index}=x" for index in range(50)]
    tags = clear_topic_before_a_change_of_space(cluster, client, other_tags)
    assert tags == ["mood=calm"]


@mark_known_issue("`clear_tags` records at most 512 bytes of the names of ordinary fields")
def test_field_that_is_first_written_after_the_build_stays_cleared(cluster, client):
    other_tags = [f"facet_number_{index}=x" for index in range(50)]
    build_export(cluster, "v1", tags=[other_tags] * ITEM_COUNT)
    cluster.run_command("rollout", "v1")
    tags = [["topic=toys", *other_tags]] * ITEM_COUNT
    build_export(cluster, "v2", "b", tags=tags, derived_tag_fields=["topic"])
    write_changes(cluster, {"update": {"id": 1, "add_tags": ["topic=adult"]}})
    write_changes(cluster, {"update": {"id": 1, "clear_tags": True}})
    cluster.run_command("rollout", "v2")
    check_guarantee(read_item(client, 1, "b").tags == [], "the cleared tags have returned")


def test_named_previous_version_has_every_write_or_fails(cluster, client):
    build_export(cluster, "v1", attributes={"size": WHOLE_PRICES})
    build_export(cluster, "v2", attributes={"size": ["S"] * ITEM_COUNT})
    run_commands(cluster, "rollout v1", "rollout v2 --accept-content-change --retain=1h")
    write_changes(cluster, make_update(1, size="XL"))
    with pytest.raises(lockstep.LockstepError, match='"v1" lacks an id or a value'):
        client.get_items([1], space="a", version="v1")
    with pytest.raises(lockstep.LockstepError, match='"v1" lacks an id or a value'):
        client.search(VECTORS[0], 1, space="a", version="v1")
    cluster.run_command("rollback", "--from", "v2", "--drop-unfit-changes")
    assert client.get_items([1], space="a", version="v1").items[0].attributes == {}
    assert client.get_items([1], space="a", version="v2").items[0].attributes == {"size": "XL"}


def test_named_held_version_fails_once_it_lacks_a_written_id(cluster, client):
    build_export(cluster, "v1", ids=list(map(str, INTEGER_IDS)))
    build_export(cluster, "v2")
    run_commands(cluster, "rollout v1", "rollout v2 --hold --accept-content-change")
    write_changes(cluster, make_put("1000"), {"delete": {"id": "absent"}})
    assert len(client.search(VECTORS[0], 1000, space="a", version="v2").ids) == ITEM_COUNT + 1
    write_changes(cluster, make_put("new"))
    with pytest.raises(lockstep.LockstepError, match='"v2" lacks an id or a value'):
        client.search(VECTORS[0], 1000, space="a", version="v2")


def test_filter_on_float32_tells_written_integers_apart(cluster, client):
    build_export(cluster, "v1", attributes={"price": WHOLE_PRICES.astype(np.float32)})
    run_commands(cluster, "rollout v1", "attribute create price:int64")
    low, high = 2**30 + 1, 2**30 + 50
    write_changes(cluster, make_update(1, price=low), make_update(2, price=high))
    prices = search_prices(client, ranges=[lockstep.Range("price", min=high)])
    assert prices == {2: high}
    # The type rounds this bound up to 2^30 + 128.
    write_changes(cluster, make_update(3, price=high + 70), make_update(4, price=high + 60.0))
    prices = search_prices(client, ranges=[lockstep.Range("price", low + 1, high + 60)])
    assert set(prices) == {2, 4}
    exported_prices = np.resize(
        np.float32([2**30 - 64, 2**30, 2**30 + 128, 2**30 + 256]), ITEM_COUNT
    )
    build_export(cluster, "v2", attributes={"price": exported_prices})
    cluster.run_command("rollout", "v2")
    for bounds, remainders in [((high, high + 60), {1, 2}), ((high, 2**30 + 256), {1, 2, 3})]:
        prices = search_prices(client, ranges=[lockstep.Range("price", *bounds)])
        assert set(prices) == {key for key in INTEGER_IDS if key % 4 in remainders}

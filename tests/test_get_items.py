"""GetItems through each interface, on a cluster with two spaces, writes and takedowns."""

import json

import lockstep
import numpy as np
import pytest
from harness import SearchError, Store
from harness.binary import BINARY
from harness.python_clients import create_client  # noqa: F401
from harness.search import call_search_service
from harness.shop import COLLIDING_IDS, make_shop
from lockstep import AddVector, Delete, ItemState, Put, Update
from lockstep.v1 import search_pb2

SHOP = make_shop(3000)
SPACE, OTHER_SPACE = "model-a", "model-b"
VECTOR = np.arange(16, dtype=np.float32)


def list_routers(cluster):
    return lockstep.read_router_addresses(cluster.cluster_file)


def post_get_items(cluster, **fields):
    body = {"timeout_ms": 30_000, **fields}
    return cluster.routers[0].request_http("POST", "/v1/get_items", json=body).json()


def write_changes(cluster, *changes):
    with lockstep.WriteClient(list_routers(cluster)) as writer:
        return writer.write(changes).log_position


def describe_item(item):
    vector = None if item.vector is None else item.vector.tolist()
    return item.id, item.state, vector, item.tags, item.attributes


def describe_row(row):
    """Returns describe_item of an unchanged item. A float has its shortest decimal form."""
    attributes = {
        name: float(str(np.float32(value))) if values.dtype in ("f2", "f4") else value.item()
        for name, values in SHOP.attributes.items()
        if (value := values[row]) is not np.ma.masked
    }
    vector = SHOP.vectors[row].tolist()
    return SHOP.ids[row], ItemState.LIVE, vector, sorted(SHOP.tags[row]), attributes


@pytest.fixture(scope="module", params=["hashed", "assigned"])
def cluster(request, start_module_cluster, tmp_path_factory):
    store = Store(tmp_path_factory.mktemp(request.param) / "store")
    cluster = start_module_cluster(store, nodes=6)
    shards = np.arange(len(SHOP.ids)) // 2 % 6 if request.param == "assigned" else None
    SHOP.build_version(store, "v1", shard_count=6, shard_assignment=shards)
    for space in (SPACE, OTHER_SPACE):
        cluster.run_command("space", "create", space, "--dimension=16", "--unverified")
    cluster.run_command("rollout", "v1")
    # A write may then give an item only a vector of that space.
    lockstep.build_version(store.uri, "b1", OTHER_SPACE, SHOP.vectors[:1], ids=["x"], binary=BINARY)
    cluster.run_command("rollout", "b1", "--alias=trial")
    return cluster


@pytest.fixture
def client(cluster):
    with lockstep.Client(list_routers(cluster), timeout_s=30) as client:
        yield client


def test_items_are_in_the_order_of_the_request(cluster, create_client):  # noqa: F811
    client = create_client(
        lockstep.Client, lockstep.AsyncClient, list_routers(cluster), timeout_s=30
    )
    rows = [*np.random.default_rng(0).permutation(998).tolist(), 5]
    answer = client.get_items([*(SHOP.ids[row] for row in rows), "unknown"], space=SPACE)
    assert list(map(describe_item, answer.items)) == [
        *map(describe_row, rows),
        ("unknown", ItemState.ABSENT, None, [], {}),
    ]
    assert (answer.version, answer.space, answer.epoch) == ("v1", SPACE, 2)
    [item] = client.get_items(np.array([7]), omit_vectors=True).items
    assert describe_item(item) == (7, ItemState.LIVE, None, *describe_row(2)[3:])
    assert client.get_items([]).items == []


def test_state_follows_writes_and_takedowns(cluster, client):
    ids = [*(f"SKU-{row}" for row in range(2000, 2005)), "new", "blocked and absent"]
    cluster.run_command("blocklist", "add", ids[4], ids[6])
    position = write_changes(
        cluster,
        Update(ids[0], attributes={"price": 9.99}, clear_attributes=["seller"], add_tags=["a"]),
        Update(ids[1], {SPACE: VECTOR}),
        Update(ids[2], {OTHER_SPACE: VECTOR}, add_tags=["a"]),
        Delete(ids[3]),
        Put("new", {SPACE: VECTOR}, tags=["b", "a"], attributes={"listed_ns": 2**62 + 1}),
    )
    answer = client.get_items(ids, min_log_position=position)
    _, _, vector, tags, attributes = describe_row(2000)
    del attributes["seller"]
    *_, other_tags, other_attributes = describe_row(2002)
    assert answer.log_position >= position
    assert list(map(describe_item, answer.items)) == [
        (ids[0], ItemState.LIVE, vector, ["a", *tags], attributes | {"price": 9.99}),
        (ids[1], ItemState.LIVE, VECTOR.tolist(), *describe_row(2001)[3:]),
        (ids[2], ItemState.MISSING_VECTOR, None, ["a", *other_tags], other_attributes),
        (ids[3], ItemState.ABSENT, None, [], {}),
        (ids[4], ItemState.BLOCKED, None, [], {}),
        ("new", ItemState.LIVE, VECTOR.tolist(), ["a", "b"], {"listed_ns": 2**62 + 1}),
        (ids[6], ItemState.BLOCKED, None, [], {}),
    ]
    cluster.run_command("blocklist", "remove", ids[4], ids[6])
    position = write_changes(cluster, AddVector(ids[2], {SPACE: VECTOR}))
    items = client.get_items(ids[2::2], min_log_position=position).items
    assert [item.state for item in items] == [ItemState.LIVE, ItemState.LIVE, ItemState.ABSENT]


def test_value_filter_reads_changed_attributes(cluster, client):
    position = write_changes(
        cluster,
        Update("SKU-2100", attributes={"seller": "moved"}),
        Put("listed", {SPACE: VECTOR}, attributes={"seller": "moved"}),
    )

    def search_ids(**values):
        filter = lockstep.TagFilter(values=[lockstep.Values("seller", **values)])
        answer = client.search(VECTOR, 4000, space=SPACE, filter=filter, min_log_position=position)
        return set(answer.string_ids)

    old_seller = str(SHOP.attributes["seller"][2100])
    assert search_ids(any_of=["moved"]) == {"SKU-2100", "listed"}
    assert "SKU-2100" in search_ids(none_of=[old_seller]) - search_ids(any_of=[old_seller])


def test_http_grpc_and_command_line_agree(cluster, tmp_path):
    ids = [*COLLIDING_IDS, "7", "-7", SHOP.ids[6], "unknown"]
    body = post_get_items(cluster, ids=[*ids[:2], 7, -7, *ids[4:]], space=SPACE)
    for item, row in zip(body["items"], [0, 1, 2, 4, 6], strict=False):
        item_id, _, vector, tags, attributes = describe_row(row)
        assert np.float32(item["vector"]).tolist() == vector
        attributes = {
            name: str(value) if isinstance(value, int) and abs(value) >= 2**53 else value
            for name, value in attributes.items()
        }
        fields = {"id": item_id, "state": "ITEM_STATE_LIVE", "tags": tags, "attributes": attributes}
        assert item == fields | {"vector": item["vector"]}
    absent_item = {"id": "unknown", "state": "ITEM_STATE_ABSENT", "vector": [], "tags": []}
    assert body["items"][5:] == [absent_item | {"attributes": {}}]

    request = search_pb2.GetItemsRequest(ids=ids, version="v1", timeout_ms=30_000)
    response = call_search_service(cluster.routers[0], "GetItems", request)
    assert [item.id for item in response.items] == ids
    assert response.items[1].attributes["price"].float_value == 1.99

    (tmp_path / "ids.txt").write_text("\r\n".join([*ids[2:], *SHOP.ids[7:1007], ""]))
    arguments = ["get", *ids[:2], f"--file={tmp_path / 'ids.txt'}"]
    pages = list(map(json.loads, cluster.run_command(*arguments, "--json").stdout.splitlines()))
    assert pages[0]["items"][:6] == body["items"]
    assert [item["id"] for item in pages[1]["items"]] == SHOP.ids[1001:1007]
    lines = cluster.run_command("get", "007", "unknown", "--omit-vectors").stdout.splitlines()
    assert lines[1:3] == ["007: live", '  tags: color=3, size 3", EU']
    assert lines[-1] == "unknown: absent" and "  stock=2" in lines


@pytest.mark.parametrize(
    ("fields", "code", "message"),
    [
        ({"ids": ["a"] * 1001}, "INVALID_ARGUMENT", "1001 entries; the limit is 1000"),
        ({"ids": ["a", ""]}, "INVALID_ARGUMENT", "ids[1]"),
        ({"ids": ["x" * 1025]}, "INVALID_ARGUMENT", "1025 bytes"),
        ({"ids": [1.5]}, "INVALID_ARGUMENT", "ids"),
        ({"ids": ["a"], "k": 1}, "INVALID_ARGUMENT", 'unknown field "k"'),
        ({"ids": ["a"], "space": "unknown"}, "FAILED_PRECONDITION", 'space "unknown"'),
        ({"ids": ["a"], "version": "v9"}, "FAILED_PRECONDITION", '"v9" is not resident'),
        ({"ids": ["a"], "min_log_position": 10**9, "timeout_ms": 400}, "UNAVAILABLE", "behind"),
    ],
)
def test_bad_request_names_the_cause(cluster, fields, code, message):
    error = post_get_items(cluster, **fields)
    assert error["code"] == code and message in error["message"]


def test_items_above_the_size_limit_are_refused(cluster, client):
    tags = [f"{index:0250}" for index in range(140)]
    position = write_changes(cluster, Put("large", {SPACE: VECTOR}, tags=tags))
    assert client.get_items(["large"] * 100, min_log_position=position).items[99].tags == tags
    with pytest.raises(lockstep.InvalidArgumentError, match="send fewer ids"):
        client.get_items(["large"] * 1000, min_log_position=position)


def test_only_an_item_that_is_not_found_needs_every_shard(store, start_cluster):
    ids = np.array([-5, 3, 2**62])
    options = {"ids": ids, "shard_count": 2, "shard_assignment": [0, 0, 1], "binary": BINARY}
    lockstep.build_version(store.uri, "v1", SPACE, np.eye(3, dtype=np.float32), **options)
    cluster = start_cluster(nodes=2, replicas=1)
    cluster.run_command("rollout", "v1")

    def get_vector(item_id):
        request = search_pb2.GetItemsRequest(ids=[str(item_id)], timeout_ms=30_000)
        try:
            return list(
                call_search_service(cluster.routers[0], "GetItems", request).items[0].vector
            )
        except SearchError as error:
            return error.code

    assert list(map(get_vector, [*ids, 4, "x"])) == [*np.eye(3).tolist(), [], "INVALID_ARGUMENT"]
    cluster.nodes[0].kill()
    assert list(map(get_vector, [*ids, 4])) in (
        [[1, 0, 0], [0, 1, 0], "UNAVAILABLE", "UNAVAILABLE"],
        ["UNAVAILABLE", "UNAVAILABLE", [0, 0, 1], "UNAVAILABLE"],
    )


def test_json_has_large_integers_as_strings_that_a_write_accepts(cluster):
    item_id = SHOP.ids[2500]
    for value, expected in [(2**53 - 1, 2**53 - 1), (str(-(2**53) - 1), str(-(2**53) - 1))]:
        position = write_changes(cluster, Update(item_id, attributes={"listed_ns": value}))
        (item,) = post_get_items(cluster, ids=[item_id], min_log_position=position)["items"]
        assert item["attributes"]["listed_ns"] == expected


def test_max_staleness_does_not_wrap_in_32_bits(cluster):
    cluster.run_command("get", SHOP.ids[0], f"--max-staleness={2**32 + 1}ms")


def test_csv_file_of_ids_with_semicolon_columns_is_refused(cluster, tmp_path):
    path = tmp_path / "ids.csv"
    path.write_text("SKU-1;recalled\r\nSKU-2;\r\n\r\n")
    for command in ("get --file", "blocklist add --file", "write --delete-ids"):
        result = cluster.run_command(*command.split(), str(path), expected_status=1)
        assert "several columns" in result.stderr
    for text in ('"a;b"\n', "a;b\nc\n"):
        path.write_text(text)
        assert "a;b: absent" in cluster.run_command("get", f"--file={path}").stdout

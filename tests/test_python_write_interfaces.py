"""One table of updates gives the same items through every interface."""

import contextlib

import lockstep
import numpy as np
import pytest
from harness import wait_until
from harness.binary import BINARY
from harness.mock_kafka import TOPIC, MockKafka
from harness.write_calls import send_write

# Each item starts with the tag color=red and the price 5. None keeps a value.
# A case is the written colors and price, and the expected tags and price.
CASES = [
    (None, None, ["color=red"], 5),
    ([], None, [], 5),
    (["blue", "green"], None, ["color=blue", "color=green"], 5),
    (None, 19.99, ["color=red"], 19.99),
    (["blue"], 0.0, ["color=blue"], 0),
]
INTERFACES = ["grpc", "http", "blocking", "asyncio", "command", "parquet", "kafka"]
COLORS = [case[0] for case in CASES]
PRICES = [case[1] for case in CASES]


def list_ids(interface):
    return [f"{interface}-{index}" for index in range(len(CASES))]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=1, replicas=1, routers=1)
    ids = [item_id for interface in INTERFACES for item_id in list_ids(interface)]
    lockstep.build_version(
        cluster.store.uri,
        "v1",
        "a",
        np.random.default_rng(0).standard_normal((len(ids), 4), np.float32),
        string_ids=ids,
        tags=[["color=red"]] * len(ids),
        attributes={"price": np.full(len(ids), 5.0)},
        shard_count=2,
        binary=BINARY,
    )
    cluster.run_command("rollout", "v1")
    return cluster


def list_updates(interface):
    """Returns the fields of an update for each case."""
    return [
        {
            "id": item_id,
            "clear_tag_fields": [] if colors is None else ["color"],
            "add_tags": [f"color={color}" for color in colors or []],
            "attributes": {} if price is None and interface == "grpc" else {"price": price},
        }
        for item_id, colors, price in zip(list_ids(interface), COLORS, PRICES, strict=True)
    ]


def check_items(cluster, interface):
    position = int(cluster.run_command("log-position").stdout)
    with lockstep.Client(cluster.routers[0].grpc_address, timeout_s=30) as client:
        items = client.get_items(list_ids(interface), min_log_position=position).items
    stored_values = [(sorted(item.tags), item.attributes["price"]) for item in items]
    assert stored_values == [case[2:] for case in CASES]


@pytest.mark.parametrize("transport", ["grpc", "http"])
def test_api(cluster, transport):
    changes = [{"update": update} for update in list_updates(transport)]
    assert not send_write(cluster.routers[0], {"changes": changes}, transport).errors
    check_items(cluster, transport)


def test_python_client(cluster, create_client, request):
    interface = request.node.callspec.params["create_client"]
    address = cluster.routers[0].grpc_address
    writer = create_client(lockstep.WriteClient, lockstep.AsyncWriteClient, address)
    writer.write([lockstep.Update(**update) for update in list_updates(interface)])
    check_items(cluster, interface)


def test_command(cluster):
    updates = list_updates("command")
    lockstep.write_columns(
        ids=list_ids("command"),
        tags=[update["add_tags"] for update in updates],
        tag_fields=["color"],
        row_tag_fields=[update["clear_tag_fields"] for update in updates],
        attributes={"price": PRICES},
        cluster=cluster.cluster_file,
        binary=BINARY,
    )
    check_items(cluster, "command")


def test_parquet(cluster, tmp_path):
    pa = pytest.importorskip("pyarrow")
    table = pa.table({"id": list_ids("parquet"), "color": COLORS, "price": PRICES})
    pytest.importorskip("pyarrow.parquet").write_table(table, tmp_path / "changes.parquet")
    pytest.importorskip("lockstep.parquet").write_from_parquet(
        None,
        tmp_path / "changes.parquet",
        vector_column=None,
        prefixed_tag_columns=["color"],
        attribute_columns=["price"],
        cluster=cluster.cluster_file,
        binary=BINARY,
    )
    check_items(cluster, "parquet")


def test_kafka(cluster):
    with MockKafka(1) as kafka, contextlib.ExitStack() as stack:
        messages = [{"changes": [{"update": update}]} for update in list_updates("kafka")]
        kafka.produce_messages(0, messages)
        flags = [f"--brokers={kafka.brokers}", f"--topic={TOPIC}", "--group=shop"]
        consumer = stack.enter_context(cluster.start_command("ingest", "kafka", *flags))
        stack.callback(consumer.terminate)
        wait_until(lambda: kafka.read_committed_offset("shop", 0) == len(messages), "the commit")
    check_items(cluster, "kafka")


def test_json_takes_empty_strings_and_large_integers_as_python_does(cluster):
    changes = [
        {"update": {"id": "http-0", "attributes": {"price": price}}} for price in ("", 2**63 + 1)
    ]
    errors = send_write(cluster.routers[0], {"changes": changes}, "http").errors
    assert [error.index for error in errors] == [1]
    with lockstep.WriteClient(cluster.routers[0].grpc_address) as writer:
        updates = [lockstep.Update(**change["update"]) for change in changes]
        result = writer.write(updates, all_or_nothing=False, wait_until_visible=True)
    assert result.errors == {1: errors[0].message}
    with lockstep.Client(cluster.routers[0].grpc_address, timeout_s=30) as client:
        assert client.get_items(["http-0"]).items[0].attributes == {"price": 5}


def test_values_of_a_float32_array_mean_their_shortest_decimals(cluster):
    prices = np.float32([7.99])
    with lockstep.WriteClient(cluster.routers[0].grpc_address) as writer:
        update = lockstep.Update("grpc-0", attributes={"price": prices[0]})
        writer.write([update], wait_until_visible=True)
        with lockstep.Client(cluster.routers[0].grpc_address, timeout_s=30) as client:
            condition = lockstep.TagFilter(values=[lockstep.Values("price", any_of=prices)])
            answer = client.search(np.ones(4, np.float32), 10, space="a", filter=condition)
        writer.write([lockstep.Update("grpc-0", attributes={"price": 5})])
    assert list(answer.string_ids) == ["grpc-0"]

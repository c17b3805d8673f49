"""One table of changes gives the same items through every interface."""

import contextlib
from decimal import Decimal
from typing import NamedTuple

import lockstep
import numpy as np
import pytest
from harness import Store, wait_until
from harness.binary import BINARY
from harness.mock_kafka import TOPIC, MockKafka
from harness.write_calls import send_write


class Case(NamedTuple):
    """None keeps a value. expected has the tags, the price and `stock`, or is None if absent."""

    operation: str
    colors: list | None
    price: float | None
    stock: bool | None
    expected: tuple | None


# Each item but those of a put starts with the tag color=red and these attributes.
INITIAL_ATTRIBUTES = {"price": 5, "stock": 1}
CASES = [
    Case("update", None, None, None, (["color=red"], 5, 1)),
    Case("update", [], None, None, ([], 5, 1)),
    Case("update", ["blue", "green"], None, None, (["color=blue", "color=green"], 5, 1)),
    Case("update", None, 19.99, None, (["color=red"], 19.99, 1)),
    Case("update", ["blue"], 0.0, False, (["color=blue"], 0, 0)),
    Case("put", ["blue"], 19.99, True, (["color=blue"], 19.99, 1)),
    Case("put", [], 0.0, False, ([], 0, 0)),
    Case("put", None, None, None, ([], None, None)),
    Case("delete", None, None, None, None),
]
INTERFACES = ["grpc", "http", "blocking", "asyncio", "command", "parquet", "kafka"]
ID_FORMATS = {
    "string": "SKU-{}".format,
    "unsigned": lambda number: 2**63 + number,
    "signed": lambda number: -1 - number,
}
VECTOR = [0.5, 1.0, 2.0, 4.0]


@pytest.fixture(scope="module", params=ID_FORMATS)
def ids(request):
    """Returns for each interface the id of each case."""
    format_id = ID_FORMATS[request.param]
    return {
        interface: [format_id(100 * number + index) for index in range(len(CASES))]
        for number, interface in enumerate(INTERFACES)
    }


@pytest.fixture(scope="module")
def cluster(start_module_cluster, ids, tmp_path_factory):
    store = Store(tmp_path_factory.mktemp("interfaces") / "store")
    cluster = start_module_cluster(store, nodes=1, replicas=1, routers=1)
    built_ids = [
        item_id
        for case_ids in ids.values()
        for item_id, case in zip(case_ids, CASES, strict=True)
        if case.operation != "put"
    ]
    row_count = len(built_ids)
    cluster.run_command("space", "create", "a", "--dimension=4", "--unverified")
    lockstep.build_version(
        cluster.store.uri,
        "v1",
        "a",
        np.random.default_rng(0).standard_normal((row_count, 4), np.float32),
        ids=built_ids,
        tags=[["color=red"]] * row_count,
        attributes={"price": np.full(row_count, 5.0), "stock": [True] * row_count},
        shard_count=2,
        binary=BINARY,
    )
    cluster.run_command("rollout", "v1")
    return cluster


def list_tags(case):
    return [f"color={color}" for color in case.colors or []]


def list_cleared_fields(case):
    return [] if case.colors is None else ["color"]


def list_changes(case_ids):
    """Returns the JSON of each case's change."""
    changes = []
    for item_id, case in zip(case_ids, CASES, strict=True):
        fields = {"id": item_id}
        if case.operation != "delete":
            fields["attributes"] = {"price": case.price, "stock": case.stock}
        if case.operation == "put":
            fields |= {"vectors": [{"space": "a", "values": VECTOR}], "tags": list_tags(case)}
        if case.operation == "update":
            fields |= {"clear_tag_fields": list_cleared_fields(case), "add_tags": list_tags(case)}
        changes.append({case.operation: fields})
    return changes


def select_rows(case_ids, operation):
    """Returns the ids and the cases of operation."""
    indexes = [index for index, case in enumerate(CASES) if case.operation == operation]
    return [case_ids[index] for index in indexes], [CASES[index] for index in indexes]


def read_items(cluster, item_ids):
    position = int(cluster.run_command("log-position").stdout)
    with lockstep.Client(cluster.routers[0].grpc_address, timeout_s=30) as client:
        return client.get_items(item_ids, min_log_position=position).items


def check_items(cluster, case_ids):
    items = read_items(cluster, case_ids)
    stored_values = [
        (sorted(item.tags), item.attributes.get("price"), item.attributes.get("stock"))
        if item.state == lockstep.ItemState.LIVE
        else None
        for item in items
    ]
    assert stored_values == [case.expected for case in CASES]
    for item, case in zip(items, CASES, strict=True):
        assert case.operation != "put" or item.vector.tolist() == VECTOR
        assert case.operation != "delete" or item.state == lockstep.ItemState.ABSENT


@pytest.mark.parametrize("transport", ["grpc", "http"])
def test_api(cluster, ids, transport):
    changes = list_changes(ids[transport])
    for fields in (fields for change in changes for fields in change.values()):
        if transport == "grpc" and "attributes" in fields:
            # AttributeValue has neither a null nor a boolean.
            fields["attributes"] = {
                name: int(value) if isinstance(value, bool) else value
                for name, value in fields["attributes"].items()
                if value is not None
            }
    assert not send_write(cluster.routers[0], {"changes": changes}, transport).errors
    check_items(cluster, ids[transport])


def test_python_client(cluster, ids, create_client, request):
    case_ids = ids[request.node.callspec.params["create_client"]]
    address = cluster.routers[0].grpc_address
    writer = create_client(lockstep.WriteClient, lockstep.AsyncWriteClient, address)
    classes = {"put": lockstep.Put, "update": lockstep.Update, "delete": lockstep.Delete}
    changes = [
        classes[operation](**fields | ({"vectors": {"a": VECTOR}} if operation == "put" else {}))
        for change in list_changes(case_ids)
        for operation, fields in change.items()
    ]
    writer.write(changes)
    check_items(cluster, case_ids)


def test_command(cluster, ids):
    for operation in ("update", "put"):
        row_ids, cases = select_rows(ids["command"], operation)
        is_put = operation == "put"
        lockstep.write_columns(
            "a" if is_put else None,
            np.float32([VECTOR] * len(cases)) if is_put else None,
            ids=row_ids,
            tags=list(map(list_tags, cases)),
            tag_fields=["color"],
            row_tag_fields=list(map(list_cleared_fields, cases)),
            attributes={
                name: [getattr(case, name) for case in cases] for name in INITIAL_ATTRIBUTES
            },
            delete_ids=select_rows(ids["command"], "delete")[0] if is_put else None,
            cluster=cluster.cluster_file,
            binary=BINARY,
        )
    check_items(cluster, ids["command"])


def test_parquet(cluster, ids, tmp_path):
    pa = pytest.importorskip("pyarrow")
    for operation in ("update", "put"):
        row_ids, cases = select_rows(ids["parquet"], operation)
        is_put = operation == "put"
        columns = {name: [getattr(case, name) for case in cases] for name in INITIAL_ATTRIBUTES}
        columns["id"] = row_ids if isinstance(row_ids[0], str) else np.array(row_ids)
        columns |= {"color": [case.colors for case in cases], "vector": [VECTOR] * len(cases)}
        path = tmp_path / f"{operation}.parquet"
        pytest.importorskip("pyarrow.parquet").write_table(pa.table(columns), path)
        pytest.importorskip("lockstep.parquet").write_from_parquet(
            "a" if is_put else None,
            path,
            vector_column="vector" if is_put else None,
            prefixed_tag_columns=["color"],
            attribute_columns=list(INITIAL_ATTRIBUTES),
            delete_ids=select_rows(ids["parquet"], "delete")[0] if is_put else None,
            cluster=cluster.cluster_file,
            binary=BINARY,
        )
    check_items(cluster, ids["parquet"])


def test_kafka(cluster, ids):
    with MockKafka(1) as kafka, contextlib.ExitStack() as stack:
        messages = [{"changes": [change]} for change in list_changes(ids["kafka"])]
        kafka.produce_messages(0, messages)
        flags = [f"--brokers={kafka.brokers}", f"--topic={TOPIC}", "--group=shop"]
        consumer = stack.enter_context(cluster.start_command("ingest", "kafka", *flags))
        stack.callback(consumer.terminate)
        wait_until(lambda: kafka.read_committed_offset("shop", 0) == len(messages), "the commit")
    check_items(cluster, ids["kafka"])


@pytest.mark.parametrize(
    ("name", "value", "expected"),
    [
        ("price", np.float16(0.1), 0.099975586),
        ("price", "42", 42),
        ("stock", "42", 42),
        ("stock", Decimal("9007199254740993.00"), 2**53 + 1),
    ],
)
def test_client_and_files_store_the_same_value(cluster, ids, name, value, expected):
    client_id, file_id = ids["asyncio"][2], ids["command"][2]
    with lockstep.WriteClient(cluster.routers[0].grpc_address) as writer:
        writer.write([lockstep.Update(client_id, attributes={name: value})])
        lockstep.write_columns(
            ids=[file_id], attributes={name: [value]}, cluster=cluster.cluster_file, binary=BINARY
        )
        items = read_items(cluster, [client_id, file_id])
        writer.write([lockstep.Update(item.id, attributes=INITIAL_ATTRIBUTES) for item in items])
    assert [item.attributes[name] for item in items] == [expected] * 2


def test_json_takes_empty_strings_and_large_integers_as_python_does(cluster, ids):
    item_id = ids["http"][0]
    changes = [
        {"update": {"id": item_id, "attributes": {"price": price}}} for price in ("", 2**63 + 1)
    ]
    errors = send_write(cluster.routers[0], {"changes": changes}, "http").errors
    assert [error.index for error in errors] == [1]
    with lockstep.WriteClient(cluster.routers[0].grpc_address) as writer:
        updates = [lockstep.Update(**change["update"]) for change in changes]
        result = writer.write(updates, all_or_nothing=False, wait_until_visible=True)
    assert result.errors == {1: errors[0].message}
    with lockstep.Client(cluster.routers[0].grpc_address, timeout_s=30) as client:
        assert client.get_items([item_id]).items[0].attributes == INITIAL_ATTRIBUTES


def test_values_of_a_float32_array_mean_their_shortest_decimals(cluster, ids):
    item_id = ids["grpc"][0]
    prices = np.float32([7.99])
    with lockstep.WriteClient(cluster.routers[0].grpc_address) as writer:
        update = lockstep.Update(item_id, attributes={"price": prices[0]})
        writer.write([update], wait_until_visible=True)
        with lockstep.Client(cluster.routers[0].grpc_address, timeout_s=30) as client:
            condition = lockstep.TagFilter(values=[lockstep.Values("price", any_of=prices)])
            answer = client.search(np.ones(4, np.float32), 10, space="a", filter=condition)
        writer.write([lockstep.Update(item_id, attributes={"price": 5})])
    assert list(answer.string_ids if isinstance(item_id, str) else answer.ids) == [item_id]

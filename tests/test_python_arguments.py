"""Containers whose iteration would give the Python package other values than the caller means."""

import inspect
import logging
import math

import lockstep
import numpy as np
import pytest
from harness.binary import BINARY
from lockstep import _messages

VECTORS = np.eye(3, dtype=np.float32)
OPTIONS = {"binary": BINARY}


class DataFrame:
    """Iterates over its column names, as that of pandas does."""

    columns = ("id",)

    def __iter__(self):
        return iter(self.columns)


@pytest.mark.parametrize("client_type", [lockstep.Client, lockstep.AsyncClient])
def test_signature_of_search_shows_the_public_parameters_and_result(client_type):
    signature = inspect.signature(client_type.search)
    assert list(signature.parameters)[:3] == ["self", "vector", "k"]
    assert signature.return_annotation is lockstep.Answer
    assert "session" not in client_type.search.__annotations__
    assert next(iter(inspect.signature(client_type("127.0.0.1:1").search).parameters)) == "vector"


def serialize_filter(tag_filter):
    request = _messages.SearchRequest()
    _messages.set_filter(request.filter, tag_filter)
    return request.SerializeToString()


@pytest.mark.parametrize("convert_outer", [list, iter])
@pytest.mark.parametrize("convert_inner", [list, iter])
def test_filter_from_iterators_equals_one_from_lists_in_each_search(convert_outer, convert_inner):
    def make_filter(convert_list, convert_group):
        return lockstep.TagFilter(
            all_of=convert_list(["a"]),
            any_of=convert_list(["b"]),
            none_of=convert_list(["c"]),
            any_of_groups=convert_list([convert_group(["d", "e"]), ["f"]]),
            ranges=convert_list([lockstep.Range("price", max=5)]),
        )

    tag_filter = make_filter(convert_outer, convert_inner)
    for _ in range(2):
        assert serialize_filter(tag_filter) == serialize_filter(make_filter(list, list))


@pytest.mark.parametrize(
    "conditions",
    [
        {"none_of": {"adult": False}},
        {"all_of": b"shoes"},
        {"any_of_groups": [None]},
        {"any_of_groups": {"color": ["red"]}},
        {"ranges": [("price", 1, 2)]},
    ],
)
def test_malformed_filter_is_refused(conditions):
    with pytest.raises(TypeError):
        lockstep.TagFilter(**conditions)


@pytest.mark.parametrize(
    "arguments",
    [
        {"item_id": True},
        {"item_id": 2**64},
        {"exclude_ids": [False, True]},
        {"exclude_ids": np.array([True], dtype=object)},
        {"exclude_ids": np.ma.masked_array([1, 2], [False, True])},
        {"exclude_ids": {0: 17}},
        {"exclude_ids": DataFrame()},
        {"filter": {"all_of": ["a"]}},
        {"filter": lockstep.TagFilter(ranges=[lockstep.Range("price", max=10**400)])},
        {"group_limit": ("seller", 1)},
        {"timeout_s": math.inf},
    ],
    ids=lambda arguments: next(iter(arguments)),
)
def test_malformed_search_argument_is_refused_before_any_call(arguments, monkeypatch):
    monkeypatch.setattr(lockstep.Client, "_get_method", lambda *_: pytest.fail("a call started"))
    with lockstep.Client("127.0.0.1:0") as client, pytest.raises((TypeError, ValueError)):
        client.search_similar(**({"item_id": 1, "k": 1} | arguments))


@pytest.mark.parametrize(
    "call",
    [
        lambda client, _: client.search([1.0], 1, space="a", timeout_s=1e308),
        lambda client, _: client.search([10**400], 1, space="a"),
        lambda client, _: client.encode_and_search("shoes", 1, encoders=["a"]),
        lambda client, _: client.observe_epoch(1.5),
        lambda client, _: client.observe_epoch(2**64),
        lambda _, admin: admin.roll_out("v1", retain_s=math.inf),
        lambda _, admin: admin.roll_out("v1", max_retain_s=math.inf),
        lambda *_: lockstep.Client("127.0.0.1:0", token=7),
        lambda *_: lockstep.Client("127.0.0.1:0", token=b"token"),
        lambda *_: lockstep.AdminClient("127.0.0.1:0", election_timeout_s=None),
        lambda *_: lockstep.get_default_shards([1], 2.5),
    ],
)
def test_malformed_scalar_raises_a_documented_error_before_any_call(call, monkeypatch):
    for client_type in (lockstep.Client, lockstep.AdminClient):
        monkeypatch.setattr(client_type, "_get_method", lambda *_: pytest.fail("a call started"))
    with pytest.raises((TypeError, ValueError)):
        call(lockstep.Client("127.0.0.1:0"), lockstep.AdminClient("127.0.0.1:0"))


@pytest.mark.parametrize(
    "arguments",
    [
        {"attributes": [("price", [9.5, 2.0, 7.0])]},
        {"attributes": {"price": {0: 9.5, 1: 2.0, 2: 7.0}}},
        {"attributes": {"price": {9.5, 2.0, 7.0}}},
        {"attributes": {"price": b"abc"}},
        {"ids": {15, 16, 17}},
        {"ids": {0: 15, 1: 16, 2: 17}},
        {"string_ids": frozenset("abc")},
        {"shard_assignment": [False, True, True]},
        {"tags": {("a",), ("b",), ("c",)}},
        {"tag_fields": "color"},
        {"delete_ids": [False, False, True]},
        {"delete_ids": DataFrame()},
        {"refresh_shards": "12"},
    ],
    ids=lambda arguments: next(iter(arguments)),
)
def test_malformed_build_input_is_refused(store, arguments):
    with pytest.raises(TypeError):
        lockstep.build_version(store.uri, "v1", "a", VECTORS, **arguments, **OPTIONS)


def test_views_of_a_dict_and_sets_of_deleted_ids_are_accepted(store, start_cluster):
    prices = {17: 1.5, 15: 2.5, 16: 3.5}
    for ids, values in ((prices.keys(), prices.values()), (list(prices), list(prices.values()))):
        inputs = {"ids": ids, "attributes": {"price": values}}
        lockstep.build_version(store.uri, "v1", "a", VECTORS, **inputs, **OPTIONS)
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    lockstep.write_columns(delete_ids={15}, cluster=cluster.cluster_file, **OPTIONS)
    assert sorted(cluster.search(VECTORS[0], space="a").ids) == [16, 17]


def test_warning_of_the_builder_is_logged(store, caplog):
    inputs = {"space": "a", "vectors": VECTORS, **OPTIONS}
    lockstep.build_version(store.uri, "v1", step="prepare", total_items=3, **inputs)
    lockstep.build_version(
        store.uri, "v1", step="shards", only_shards=[0], queries=VECTORS, **inputs
    )
    [(logger, level, message)] = caplog.record_tuples
    assert (logger, level) == ("lockstep", logging.WARNING)
    assert message.startswith("--queries is not used")


def test_table_is_refused_in_a_filter():
    with pytest.raises(TypeError, match="none_of is a DataFrame"):
        lockstep.TagFilter(none_of=DataFrame())
    with pytest.raises(TypeError, match="any_of is a DataFrame"):
        lockstep.Values("seller", any_of=DataFrame())


def test_array_is_not_a_missing_attribute_value(store):
    prices = [np.array([9.5])] * len(VECTORS)
    with pytest.raises(TypeError, match="expected a single value"):
        lockstep.build_version(store.uri, "v1", "a", VECTORS, attributes={"p": prices}, **OPTIONS)

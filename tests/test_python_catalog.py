"""String ids, negative ids, attributes and group limits on a running cluster."""

import json
from collections import Counter

import lockstep
import numpy as np
import pytest
from harness import make_queries
from harness.binary import BINARY, run_lockstep
from harness.shop import COLLIDING_IDS, make_shop
from lockstep import GroupLimit, Range, TagFilter, Values

SHOP = make_shop(12_000)
QUERIES = make_queries(3, dimension=16)
SPACE = "model-a"
NOW_NS = 1_700_000_000_000_000_000


def connect_client(cluster):
    return lockstep.Client(lockstep.read_router_addresses(cluster.cluster_file), timeout_s=30)


def connect_admin(cluster):
    return lockstep.AdminClient(lockstep.read_controller_addresses(cluster.cluster_file))


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=6)
    SHOP.build_version(cluster.store, "v1", shard_count=12)
    cluster.run_command("rollout", "v1")
    return cluster


@pytest.fixture(scope="module")
def client(cluster):
    with connect_client(cluster) as client:
        yield client


def post_search(cluster, **fields):
    body = {"k": 20, "timeout_ms": 30_000, **fields}
    return cluster.routers[0].request_http("POST", "/v1/search", json=body).json()


@pytest.mark.parametrize(
    "filter",
    [
        TagFilter(),
        TagFilter(ranges=[Range("price", 19.99, 49.99)]),
        TagFilter(ranges=[Range("price", 19.99, 19.99)]),
        TagFilter(ranges=[Range("price", 50, 20)]),
        TagFilter(ranges=[Range("price")], none_of=["color=1"]),
        TagFilter(ranges=[Range("rating", 4.1, 4.3), Range("weight", max=-0.5)]),
        TagFilter(ranges=[Range("listed_ns", NOW_NS + 101, NOW_NS + 133)]),
        TagFilter(ranges=[Range("stock", -0.5, 1.5), Range("stock", -1e30, 1e30)]),
        TagFilter(any_of_groups=[["color=1", "color=2"], ['size 3", EU', "unknown"]]),
        TagFilter(values=[Values("seller", any_of=["001", "017", "unknown"])]),
        TagFilter(values=[Values("seller", none_of=[f"{code:03}" for code in range(1, 99, 3)])]),
        TagFilter(values=[Values("price", [19.99, 3.99, 7]), Values("stock", [-1, 2], [2])]),
        TagFilter(values=[Values("listed_ns", [NOW_NS + 1, NOW_NS + 11]), Values("rating")]),
    ],
)
@pytest.mark.parametrize("group_limit", [None, GroupLimit("seller", 3), GroupLimit("stock", 2)])
def test_answer_equals_brute_force(client, filter, group_limit):
    conditions = {"filter": filter, "group_limit": group_limit}
    answers = client.search_batch(
        QUERIES, 100, space=SPACE, return_attributes=list(SHOP.attributes), **conditions
    )
    for query, answer in zip(QUERIES, answers, strict=True):
        rows = SHOP.search_rows(query, 100, **conditions)
        assert answer.string_ids == [SHOP.ids[row] for row in rows]
        np.testing.assert_allclose(answer.scores, SHOP.vectors[rows] @ query, atol=1e-4)
        for name, values in SHOP.attributes.items():
            actual = answer.attributes[name]
            assert (actual if isinstance(actual, list) else actual.tolist()) == values[
                rows
            ].tolist()


@pytest.mark.parametrize("group_limit", [None, GroupLimit("seller", 3)])
@pytest.mark.parametrize("vector_count", [1, 2, 8])
def test_several_vectors_score_items_by_their_maximum(client, vector_count, group_limit):
    vectors = make_queries(vector_count, dimension=16)
    conditions = {
        "filter": TagFilter(none_of=["color=1"]),
        "exclude_ids": SHOP.search_ids(vectors, 5),
        "group_limit": group_limit,
    }
    # The vectors of a space without a version are unused.
    by_space = {"unknown": np.ones((8, 2)), SPACE: vectors}
    answer = client.search_multi(by_space, 200, return_attributes=["stock"], **conditions)
    rows = SHOP.search_rows(vectors, 200, **conditions)
    assert answer.string_ids == [SHOP.ids[row] for row in rows]
    assert answer.attributes["stock"].tolist() == SHOP.attributes["stock"][rows].tolist()
    expected_scores = (vectors @ SHOP.vectors[rows].T).max(axis=0)
    np.testing.assert_allclose(answer.scores, expected_scores, atol=1e-4)


def test_several_vectors_and_values_over_http_and_the_command_line(cluster, tmp_path):
    vectors = make_queries(4, dimension=16)
    conditions = [Values("seller", none_of=["001", "002"]), Values("stock", any_of=[-1, 2])]
    expected_ids = [
        SHOP.search_ids(pair, 20, filter=TagFilter(values=conditions))
        for pair in (vectors[:2], vectors[2:])
    ]
    answer = post_search(
        cluster,
        vectors=[{"space": SPACE, "values": vector.tolist()} for vector in vectors[:2]],
        filter={
            "values": [
                {"attribute": "seller", "none_of": ["001", "002"]},
                {"attribute": "stock", "any_of": [-1, "2"]},
            ]
        },
    )
    assert answer["string_ids"] == expected_ids[0]
    np.save(tmp_path / "queries.npy", vectors)
    arguments = ["search", f"--space={SPACE}", f"--queries={tmp_path / 'queries.npy'}", "--k=20"]
    arguments += ["--no-value=seller=001,002", "--any-value=stock=-1,2", "--json"]
    lines = cluster.run_command(*arguments, "--vectors-per-query=2").stdout.splitlines()
    assert [json.loads(line)["string_ids"] for line in lines] == expected_ids
    result = cluster.run_command(*arguments, "--vectors-per-query=3", expected_status=1)
    assert "not a multiple" in result.stderr


@pytest.mark.parametrize(
    ("condition", "message"),
    [
        ({"attribute": "brand", "any_of": ["a"]}, 'there is no attribute "brand"'),
        ({"attribute": "seller", "any_of": [1]}, "type string, which cannot hold 1"),
        ({"attribute": "seller", "none_of": [""]}, 'cannot hold ""'),
        ({"attribute": "stock", "any_of": [1.5]}, "type int64, which cannot hold 1.5"),
        ({"attribute": "price", "any_of": ["cheap"]}, 'cannot hold "cheap"'),
        ({"attribute": "seller", "any_of": []}, "no value in any_of or none_of"),
        ({"attribute": "seller", "any_of": [True]}, "expected a string or a number, got true"),
        ({"attribute": "seller", "any_of": ["x" * 257]}, "257 bytes; the limit is 256"),
        ({"attribute": "stock", "any_of": [1] * 10_001}, "10001 values; the limit is 10000"),
    ],
)
def test_invalid_value_condition_is_refused(cluster, condition, message):
    error = post_search(cluster, item_id="7", filter={"values": [condition]})
    assert error["code"] == "INVALID_ARGUMENT" and message in error["message"]


@pytest.mark.parametrize(
    ("shapes", "message"),
    [
        ([(SPACE, 16)] * 9, '9 entries in space "model-a"; the limit is 8'),
        ([(SPACE, 16), (SPACE, 15)], "vectors[1] has dimension 15"),
        ([(f"space-{index}", 16) for index in range(9)], "too many spaces; the limit is 8"),
    ],
)
def test_invalid_vector_list_is_refused(cluster, shapes, message):
    vectors = [{"space": space, "values": [1] * dimension} for space, dimension in shapes]
    error = post_search(cluster, vectors=vectors)
    assert error["code"] == "INVALID_ARGUMENT" and message in error["message"]


def test_group_limit_with_the_largest_k_returns_every_group(client):
    limit = GroupLimit("seller", 1)
    answer = client.search(QUERIES[0], 10_000, space=SPACE, group_limit=limit)
    assert answer.string_ids == SHOP.search_ids(QUERIES[0], 10_000, group_limit=limit)


@pytest.mark.parametrize("excluded_count", [1, 30, 11_990])
def test_string_exclusions(client, excluded_count):
    excluded_ids = [*SHOP.search_ids(QUERIES[0], excluded_count), "unknown"]
    answer = client.search(QUERIES[0], 20, space=SPACE, exclude_ids=excluded_ids)
    assert answer.string_ids == SHOP.search_ids(QUERIES[0], 20, exclude_ids=excluded_ids)


@pytest.mark.parametrize("row", range(7))
def test_each_unusual_id_names_only_its_own_item(client, row):
    item_id = SHOP.ids[row]
    first_rows = TagFilter(ranges=[Range("listed_ns", max=NOW_NS + 10)])
    expected_ids = SHOP.search_ids(SHOP.vectors[row], 20, filter=first_rows, exclude_ids=[item_id])
    assert client.search_similar(item_id, 20, filter=first_rows).string_ids == expected_ids
    conditions = {"filter": first_rows, "exclude_ids": [item_id]}
    assert (
        client.search(SHOP.vectors[row], 20, space=SPACE, **conditions).string_ids == expected_ids
    )


def test_number_names_the_string_id_that_spells_it(cluster):
    item_id = SHOP.ids[5]
    expected_ids = SHOP.search_ids(SHOP.vectors[5], 20, exclude_ids=[item_id])
    assert int(item_id) >= 2**63 and expected_ids != SHOP.search_ids(SHOP.vectors[5], 20)
    vectors = [{"space": SPACE, "values": SHOP.vectors[5].tolist()}]
    assert post_search(cluster, item_id=item_id)["string_ids"] == expected_ids
    answer = post_search(cluster, vectors=vectors, exclude_ids=[item_id])
    assert answer["string_ids"] == expected_ids


def test_http_and_command_line_agree_with_brute_force(cluster):
    excluded_ids = [SHOP.search_ids(SHOP.vectors[3], 2)[1], SHOP.ids[6]]
    rows = SHOP.search_rows(
        SHOP.vectors[3],
        20,
        TagFilter(
            ranges=[Range("price", 19.99), Range("listed_ns", max=NOW_NS + 9001)],
            any_of_groups=[["color=1", "color=2"]],
        ),
        [*excluded_ids, "007"],
        GroupLimit("seller", 3),
    )
    answer = post_search(
        cluster,
        item_id="007",
        exclude_ids=excluded_ids,
        filter={
            "ranges": [
                {"attribute": "price", "min": 19.99},
                {"attribute": "listed_ns", "max": NOW_NS + 9001},
            ],
            "any_of_groups": [{"tags": ["color=1", "color=2"]}],
        },
        group_limit={"attribute": "seller", "max_count": 3},
        return_attributes=["price"],
    )
    assert answer["string_ids"] == [SHOP.ids[row] for row in rows]
    assert answer["attributes"][0]["floats"] == [round(row % 100 + 0.99, 2) for row in rows]
    flags = [
        "--item-id=007",
        "--k=20",
        "--range=price=19.99:",
        f"--range=listed_ns=:{NOW_NS + 9001}",
    ]
    flags += [
        "--any-of-group=color=1,color=2",
        "--group-limit=seller=3",
        "--return-attributes=price",
    ]
    flags += [f'--exclude-ids={excluded_ids[0]},"größe 48, ""XL"""']
    command_answer = json.loads(cluster.run_command("search", *flags, "--json").stdout)
    assert command_answer | {"staleness_ms": 0} == answer | {"staleness_ms": 0}
    first_hit = cluster.run_command("search", *flags).stdout.splitlines()[1].split()
    assert first_hit[1::2] == [SHOP.ids[rows[0]], f"price={rows[0] % 100}.99"]


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({"filter": {"ranges": [{"attribute": "cost", "min": 1}]}}, 'no attribute "cost"'),
        ({"filter": {"ranges": [{"attribute": "seller", "min": 1}]}}, "holds strings"),
        ({"filter": {"ranges": [{"attribute": "price", "min": "NaN"}]}}, "a bound is NaN"),
        ({"group_limit": {"attribute": "seller"}}, "max_count is 0"),
        ({"group_limit": {"attribute": "shop", "max_count": 1}}, "price (float32)"),
        ({"return_attributes": ["price"] * 17}, "the limit is 16"),
    ],
)
def test_bad_request_names_the_cause(cluster, fields, expected_message):
    error = post_search(cluster, item_id=7, **fields)
    assert error["code"] == "INVALID_ARGUMENT" and expected_message in error["message"]


def test_batch_whose_values_exceed_a_message_is_refused(client):
    queries = np.tile(QUERIES[:1], (60, 1))
    with pytest.raises(lockstep.InvalidArgumentError, match="the responses exceed"):
        client.search_batch(queries, 10_000, space=SPACE, return_attributes=["weight"] * 16)


def test_parquet_file_of_deleted_ids_is_refused_by_its_format(cluster, tmp_path):
    path = tmp_path / "sold.parquet"
    path.write_bytes(b"PAR1\x15\x04\x15\x10\x15\x14L\x15\x02\x15\x00\x12\x00\x00\x08\xffPAR1")
    result = cluster.run_command("write", f"--delete-ids={path}", expected_status=1)
    assert f"{path} is a Parquet file, expected text" in result.stderr
    assert "PAR1" not in result.stderr


def test_absent_id_with_the_hash_of_a_present_one_names_nothing(store, start_cluster):
    absent_id, present_id = COLLIDING_IDS
    SHOP.build_version(store, "v1", rows=np.arange(1, 50), shard_count=3)
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    with connect_client(cluster) as client:
        with pytest.raises(lockstep.NotFoundError, match=absent_id):
            client.search_similar(absent_id, 5)
        answer = client.search(QUERIES[0], 50, space=SPACE, exclude_ids=[absent_id])
        assert present_id in answer.string_ids


@pytest.mark.parametrize("colliding_id", COLLIDING_IDS)
def test_blocklist_takes_string_ids(cluster, client, colliding_id):
    first_rows = TagFilter(ranges=[Range("stock", max=0), Range("price", max=9.99)])
    query = SHOP.vectors[0] + SHOP.vectors[1]
    top_ids = [item_id for item_id in SHOP.search_ids(query, 2000) if item_id.startswith("SKU")]
    arguments = [colliding_id, "007", SHOP.ids[6]]
    with connect_admin(cluster) as admin:
        try:
            cluster.run_command("blocklist", "add", *arguments)
            admin.block_ids([*top_ids, "7"])
            blocked_ids = [*arguments, *top_ids, "7"]
            assert sorted(admin.list_blocked_string_ids()) == sorted(blocked_ids)
            for k, filter in ((10, None), (1000, first_rows)):
                answer = client.search(query, k, space=SPACE, filter=filter)
                assert answer.string_ids == SHOP.search_ids(
                    query, k, filter=filter, exclude_ids=blocked_ids
                )
        finally:
            admin.unblock_ids(arguments)
            cluster.run_command("blocklist", "remove", "--file=-", input="\n".join([*top_ids, "7"]))
    assert cluster.run_command("blocklist", "list").stdout == ""


def test_writes_tell_colliding_ids_apart(store, start_cluster):
    first_id, second_id = COLLIDING_IDS
    vectors = np.ones((200, 1), np.float32)
    ids = [second_id, *(f"SKU-{row}" for row in range(199))]
    inputs = {"ids": ids, "attributes": {"price": [1] * 200}, "shard_count": 3, "binary": BINARY}
    lockstep.build_version(store.uri, "v0", SPACE, vectors, **inputs)
    cluster = start_cluster()
    cluster.run_command("rollout", "v0")
    cluster.run_command("space", "create", SPACE, "--dimension=1", "--unverified")
    changes_and_prices = [
        ({"delete_ids": [first_id]}, {second_id: 1}),
        (
            {"vectors": vectors[:1], "ids": [first_id], "attributes": {"price": [2]}},
            {first_id: 2, second_id: 1},
        ),
        (
            {"ids": [second_id, first_id], "attributes": {"price": [4, 3]}},
            {first_id: 3, second_id: 4},
        ),
        ({"delete_ids": [second_id]}, {first_id: 3}),
        ({"ids": [first_id], "attributes": {"price": [5]}}, {first_id: 5}),
    ]
    with connect_client(cluster) as client:
        for changes, expected_prices in changes_and_prices:
            lockstep.write_columns(SPACE, cluster=cluster.cluster_file, binary=BINARY, **changes)
            answer = client.search([1.0], 300, space=SPACE, return_attributes=["price"])
            prices = dict(zip(answer.string_ids, answer.attributes["price"].tolist(), strict=True))
            assert prices == dict.fromkeys(ids[1:], 1) | expected_prices


def test_ivf_keeps_its_recall_and_the_limits(store, start_cluster):
    shop = make_shop(40_000, dimension=32)
    queries = make_queries(410)
    summary = shop.build_version(store, "v1", shard_count=4, index="ivf", queries=queries[10:])
    assert "ivf index" in summary
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    with connect_client(cluster) as client:
        for conditions in (
            {"filter": TagFilter(ranges=[Range("price", 19.99, 29.99)])},
            {"group_limit": GroupLimit("seller", 3)},
        ):
            found_count = 0
            for query in queries[:10]:
                answer = client.search(
                    query, 100, space=SPACE, return_attributes=["price", "seller"], **conditions
                )
                found_count += len(
                    {*answer.string_ids} & {*shop.search_ids(query, 100, **conditions)}
                )
                if "filter" in conditions:
                    assert all(19.9 < price < 30 for price in answer.attributes["price"].tolist())
                else:
                    assert max(Counter(filter(None, answer.attributes["seller"])).values()) <= 3
            assert found_count >= 950, conditions


def test_split_build_equals_a_whole_one(store, tmp_path):
    np.save(tmp_path / "vectors.npy", SHOP.vectors[:7])
    (tmp_path / "ids.txt").write_bytes("\r\n".join([*SHOP.ids[:7], "", " "]).encode("utf-8-sig"))
    (tmp_path / "price.txt").write_text("19.99\n\n" + "5\n" * 5)
    inputs = ["--vectors=vectors.npy", "--string-ids=ids.txt", "--attribute=price=price.txt"]

    def run_build(*flags, **options):
        common_flags = ["--store", store.uri, "--version=v1", "--space=a", "--shards=2"]
        return run_lockstep("build", *common_flags, *flags, cwd=tmp_path, **options)

    run_build("--step=prepare", *inputs)
    result = run_build("--step=shards", "--only-shards=0", *inputs[:2], expected_status=1)
    assert "--attribute price=FILE is required" in result.stderr
    for shard in range(2):
        run_build("--step=shards", f"--only-shards={shard}", *inputs)
    summary = run_build("--step=publish").stdout
    assert "7 items" in summary and "string ids and the attributes price (float64)" in summary
    # A name can be published again only with the same content.
    assert run_build(*inputs).stdout == summary


def test_negative_ids(store, start_cluster):
    ids = np.array([-(2**63), -5, -1, 0, 5, 2**63 - 1])
    vectors = np.arange(1, 7, dtype=np.float32)[::-1, np.newaxis]
    lockstep.build_version(store.uri, "v1", SPACE, vectors, ids=ids, shard_count=2, binary=BINARY)
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    expected_ids = [-(2**63), 0, 2**63 - 1]
    with connect_client(cluster) as client:
        assert client.search([1.0], 6, space=SPACE).ids.tolist() == ids.tolist()
        assert client.search_similar(-1, 6, exclude_ids=[-5, 5]).ids.tolist() == expected_ids
    answer = post_search(cluster, item_id=-1, exclude_ids=["-5", 5])
    assert list(map(int, answer["ids"])) == expected_ids
    output = cluster.run_command("search", "--item-id", -1, "--exclude-ids", "-5,5").stdout
    assert [int(line.split()[1]) for line in output.splitlines()[1:]] == expected_ids
    cluster.run_command("blocklist", "add", -5)
    with connect_admin(cluster) as admin, connect_client(cluster) as client:
        admin.block_ids([-1, 5])
        assert client.search([1.0], 6, space=SPACE).ids.tolist() == expected_ids
        with pytest.raises(ValueError, match="string ids"):
            admin.block_ids(["SKU-1"])
    assert sorted(map(int, cluster.run_command("blocklist", "list").stdout.split())) == [-5, -1, 5]


def test_refresh_keeps_the_columns_and_the_gate_notices_their_loss(store, start_cluster):
    SHOP.build_version(store, "v1", shard_count=4)
    rows = np.flatnonzero(np.isin(lockstep.get_default_shards(SHOP.ids, 4), [0, 1, 2]))
    SHOP.build_version(store, "v2", rows, base="v1", refresh_shards=[0, 1, 2])
    inputs = {"ids": SHOP.ids, "tags": SHOP.tags, "binary": BINARY, "shard_count": 4}
    with pytest.raises(lockstep.BuildError, match="--attribute listed_ns=FILE is required"):
        options = {"base": "v1", "refresh_shards": range(4)}
        lockstep.build_version(store.uri, "v3", SPACE, SHOP.vectors, **inputs, **options)
    lockstep.build_version(store.uri, "no-attributes", SPACE, SHOP.vectors, **inputs)
    attributes = SHOP.attributes | {"price": ["N/A"] * len(SHOP.ids)}
    lockstep.build_version(store.uri, "text", SPACE, SHOP.vectors, **inputs, attributes=attributes)
    cluster = start_cluster()
    for name in ("v1", "v2"):
        cluster.run_command("rollout", name)
    assert "attribute" in cluster.run_command("rollout", "no-attributes", expected_status=1).stderr
    assert "price (string)" in cluster.run_command("rollout", "text", expected_status=1).stderr
    limit = GroupLimit("seller", 2)
    with connect_client(cluster) as client:
        answer = client.search(QUERIES[0], 50, space=SPACE, group_limit=limit)
    assert answer.string_ids == SHOP.search_ids(QUERIES[0], 50, group_limit=limit)

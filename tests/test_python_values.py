"""Ids, numbers and timestamps reach an answer unchanged, whichever type a caller holds them in."""

import datetime
import json
from decimal import Decimal

import lockstep
import numpy as np
import pytest
from harness import make_queries
from harness.binary import BINARY
from lockstep import Range, TagFilter

SPACE = "model-a"
ROW_COUNT = 30_000
VECTORS = np.random.default_rng(0).standard_normal((ROW_COUNT, 8), dtype=np.float32)
# Outside the range of float16 in both directions.
VECTORS[::3] *= 1e-9
VECTORS[1::3] *= 1e9
UNUSUAL_TEXTS = ["a\u2764", "a\u2764\ufe0f", "a\u200d", "\u200ea", "a", "e\u0301", "é", '"a"', '""']
IDS = [*UNUSUAL_TEXTS, *(f"SKU-{row}" for row in range(len(UNUSUAL_TEXTS), ROW_COUNT))]
FIRST_DAY = datetime.date(2026, 1, 1)
ATTRIBUTES = {
    "name": [" a ", *IDS[:-1]],
    "seller": np.ma.masked_equal(2**60 + np.arange(ROW_COUNT), 2**60),
    "listed_at": np.datetime64(FIRST_DAY, "ns") + np.arange(ROW_COUNT) * np.timedelta64(1, "D"),
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=3)


@pytest.fixture(scope="module", params=["exact", "ivf"])
def version(cluster, request):
    options = {"metric": "cosine", "vector_type": "float16", "shard_count": 2, "binary": BINARY}
    options |= {
        "index": request.param,
        "queries": make_queries(300, dimension=8),
        "require_index": request.param == "ivf",
    }
    lockstep.build_version(
        cluster.store.uri, request.param, SPACE, VECTORS, ids=IDS, attributes=ATTRIBUTES, **options
    )
    cluster.run_command("rollout", request.param)
    return request.param


@pytest.fixture(scope="module")
def client(cluster, version):
    addresses = lockstep.read_router_addresses(cluster.cluster_file)
    with lockstep.Client(addresses, timeout_s=30) as client:
        yield client


def test_each_row_finds_itself_with_its_own_id_and_values(client):
    names = ["name", "seller"]
    for row in range(len(UNUSUAL_TEXTS)):
        answer = client.search(VECTORS[row], 1, space=SPACE, return_attributes=names)
        assert answer.string_ids == [IDS[row]] and answer.scores[0] == pytest.approx(1, abs=1e-5)
        assert answer.attributes["name"] == [ATTRIBUTES["name"][row]]
        assert answer.attributes["seller"].tolist() == [2**60 + row if row else None]


@pytest.mark.parametrize(
    ("attribute", "bound"),
    [
        ("seller", Decimal(2**60 + 1)),
        ("seller", np.uint64(2**60 + 1)),
        ("listed_at", np.datetime64("2026-01-02", "ns")),
        ("listed_at", np.datetime64("2026-01-02")),
        ("listed_at", datetime.date(2026, 1, 2)),
        ("listed_at", datetime.datetime.fromisoformat("2026-01-02T01:00+01:00")),
        ("listed_at", 1_767_312_000_000_000),
    ],
)
def test_bound_selects_exactly_its_row(client, attribute, bound):
    filter = TagFilter(ranges=[Range(attribute, bound, bound)])
    assert client.search(VECTORS[0], 10, space=SPACE, filter=filter).string_ids == [IDS[1]]


def test_command_line_bound_with_a_decimal_point_is_exact(cluster, version):
    flags = ["--item-id=a", f"--range=seller={2**60 + 1}.0:{2**60 + 1}.5", "--json"]
    assert json.loads(cluster.run_command("search", *flags).stdout)["string_ids"] == [IDS[1]]


def test_command_line_excludes_the_integer_ids_of_an_answer(cluster, version):
    def search(*flags):
        flags = ("--item-id=SKU-20", "--k=3", "--json", *flags)
        return json.loads(cluster.run_command("search", *flags).stdout)["ids"]

    first_page = search()
    assert not set(first_page) & set(search("--exclude-ids", ",".join(map(str, first_page))))


def test_live_comparison_repeats_searches_by_string_id(cluster, client, version):
    for item_id in IDS[:100]:
        client.search_similar(item_id, 5)
    result = cluster.run_command("compare", version, "--live", "--json")
    assert json.loads(result.stdout)["overlap"]["mean"] == 1


def test_write_to_float16_accepts_a_small_row_of_the_version(store, start_cluster):
    vectors = make_queries(100)
    vectors[20] *= 1e-6
    options = {"shard_count": 2, "vector_type": "float16", "binary": BINARY}
    lockstep.build_version(store.uri, "v1", SPACE, vectors, probes=vectors[:8], **options)
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    options = {"probes": vectors[:8], "cluster": cluster.cluster_file, "binary": BINARY}
    lockstep.write_columns(SPACE, vectors[20:21], ids=[100], **options)
    answer = cluster.search(vectors[0], 200)
    scores = dict(zip(answer.ids, answer.scores, strict=True))
    assert len(scores) == 101 and scores[100] == pytest.approx(scores[20], abs=1e-6)


@pytest.mark.parametrize("ids", [[1, 2], ["a", "b"]])
def test_write_of_empty_lists_changes_nothing(store, start_cluster, ids):
    lockstep.build_version(store.uri, "v1", SPACE, VECTORS[:2], ids=ids, binary=BINARY)
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    expected_ids = cluster.search(VECTORS[2]).ids
    options = {"ids": [], "delete_ids": [], "cluster": cluster.cluster_file, "binary": BINARY}
    position = lockstep.write_columns(SPACE, np.array([]), **options)
    assert cluster.search(VECTORS[2], min_log_position=position).ids == expected_ids


@pytest.mark.parametrize(
    ("values", "expected_message"),
    [
        ([0.5, 2**53 + 1], "row 1: type float64 would round"),
        (np.array([0, 2**62], "datetime64[s]"), "'a' has a timestamp .* in row 1"),
        (np.array([0, 1], "timedelta64[ns]"), "'a': .* is a duration"),
    ],
)
def test_value_that_would_change_is_refused(store, values, expected_message):
    with pytest.raises((lockstep.BuildError, ValueError, TypeError), match=expected_message):
        lockstep.build_version(
            store.uri, "v1", SPACE, VECTORS[:2], attributes={"a": values}, binary=BINARY
        )


@pytest.mark.parametrize("item_id", [-5, 2**63])
def test_decimal_string_blocks_an_integer_id(store, start_cluster, item_id):
    options = {"ids": [item_id, 1], "shard_count": 1, "binary": BINARY}
    lockstep.build_version(store.uri, "v1", SPACE, [[2.0], [1.0]], **options)
    cluster = start_cluster(servers=1, replicas=1)
    with lockstep.AdminClient(lockstep.read_controller_addresses(cluster.cluster_file)) as admin:
        admin.roll_out("v1")
        admin.block_ids([str(item_id)])
        assert admin.list_blocked_ids().tolist() == [item_id % 2**64]
        with pytest.raises(ValueError, match="ids holds string ids"):
            admin.block_ids([str(2**64)])
    assert list(cluster.search(np.ones(1, np.float32), space=SPACE).ids) == [1]

"""Tag filters, exclude_ids and item_id on a running cluster."""

import numpy as np
import pytest
from harness import SearchError, check_answer, make_catalog, make_queries

ITEM_COUNT = 20_000
K = 100


def list_tags(row):
    tags = [f"category:{row % 7}", f"region:{row % 5}"]
    return tags + ["in stock"] * (row % 4 != 0) + ["größe:48"] * (row % 1000 == 1)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=6)


@pytest.fixture(scope="module")
def version(cluster):
    catalog = make_catalog(
        ITEM_COUNT,
        shard_count=12,
        ids=np.arange(ITEM_COUNT, dtype=np.uint64) * np.uint64(2**49),
        tags=[list_tags(row) for row in range(ITEM_COUNT)],
    )
    version = cluster.store.build_version("v1", catalog)
    cluster.run_command("rollout", "v1")
    return version


@pytest.mark.parametrize("transport", ["grpc", "http"])
@pytest.mark.parametrize(
    ("tag_filter", "expected_count"),
    [
        ({}, K),
        ({"all_of": ["category:1", "in stock"]}, K),
        ({"any_of": ["region:1", "region:2", "unknown"]}, K),
        ({"none_of": ["in stock", "unknown"]}, K),
        (
            {"all_of": ["in stock"], "any_of": ["region:1", "region:3"], "none_of": ["category:0"]},
            K,
        ),
        ({"all_of": ["größe:48"]}, 20),
        ({"all_of": ["unknown"]}, 0),
        ({"any_of": ["unknown"]}, 0),
        ({"all_of": ["region:1"], "none_of": ["region:1"]}, 0),
    ],
)
def test_tag_filter(cluster, version, transport, tag_filter, expected_count):
    for query in make_queries(2):
        answer = cluster.search(query, K, transport=transport, filter=tag_filter)
        assert len(answer.ids) == expected_count
        check_answer(answer, version, query, K, filter=tag_filter)


@pytest.mark.parametrize("transport", ["grpc", "http"])
@pytest.mark.parametrize("excluded_count", [1, 5000])
def test_excluded_ids_are_replaced(cluster, version, transport, excluded_count):
    query = make_queries(1)[0]
    best_ids = cluster.search(query, excluded_count).ids
    conditions = {
        "exclude_ids": [*best_ids, best_ids[0], 12345],
        "filter": {"any_of": ["in stock"]},
    }
    answer = cluster.search(query, K, transport=transport, **conditions)
    check_answer(answer, version, query, K, **conditions)


@pytest.mark.parametrize("transport", ["grpc", "http"])
@pytest.mark.parametrize("row", [0, 7, ITEM_COUNT - 1])
def test_item_id_searches_with_the_items_vector(cluster, version, transport, row):
    item_id = int(version.catalog.ids[row])
    tag_filter = {"none_of": ["region:3"]}
    answer = cluster.search(k=K, transport=transport, item_id=item_id, filter=tag_filter)
    vector = version.catalog.vectors[row]
    check_answer(answer, version, vector, K, exclude_ids=[item_id], filter=tag_filter)


def test_unknown_item_id_is_not_found(cluster, version):
    with pytest.raises(SearchError, match="12345") as error:
        cluster.search(item_id=12345, transport="http")
    assert (error.value.code, error.value.http_status) == ("NOT_FOUND", 404)


def test_item_id_is_resolved_in_the_active_version(store, start_cluster):
    cluster = start_cluster()
    for seed, space in enumerate(["model-a", "model-b"]):
        version = store.build_version(space, make_catalog(seed=seed, space=space))
        cluster.run_command("rollout", space)
        answer = cluster.search(k=K, item_id=5)
        check_answer(answer, version, version.catalog.vectors[5], K, exclude_ids=[5])

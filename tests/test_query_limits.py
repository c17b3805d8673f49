"""Queries with many equal scores, many blocked hits, or ids of a pinned version."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import lockstep
import numpy as np
import pytest
from harness import wait_until
from harness.binary import BINARY
from harness.process import list_threads
from harness.search import make_request
from lockstep.v1 import search_pb2

SPACE = "model-a"


def connect_client(cluster):
    addresses = lockstep.read_router_addresses(cluster.cluster_file)
    return lockstep.Client(addresses, timeout_s=120, hedging=False)


def make_vectors(row_count):
    """Returns unit vectors of a low rank, for which the builder accepts an ivf index."""
    random = np.random.default_rng(0)
    vectors = random.standard_normal((row_count, 4)) @ random.standard_normal((4, 32))
    return (vectors / np.linalg.norm(vectors, axis=1, keepdims=True)).astype(np.float32)


def build_version(store, vectors, index, **inputs):
    if index == "ivf":
        inputs |= {"queries": vectors[-1000:], "require_index": True}
    options = {"index": index, "shard_count": 4, "binary": BINARY}
    lockstep.build_version(store.uri, "v1", SPACE, vectors, **options, **inputs)


@pytest.mark.parametrize("index", ["exact", "ivf"])
def test_equal_scores_ascend_by_signed_id(store, start_cluster, index):
    vectors = make_vectors(20_000)
    ids = np.random.default_rng(1).permutation(len(vectors)) - 1000
    vectors[:600] = vectors[0]
    groups = np.abs(ids) % 7
    options = {"ids": ids, "attributes": {"group": groups}}
    build_version(store, vectors, index, **options)
    cluster = start_cluster(routers=1)
    cluster.run_command("rollout", "v1")
    tied_ids = sorted(ids[:600].tolist())
    assert tied_ids[10] < 0 < tied_ids[100]
    with connect_client(cluster) as client:
        for k in (1, 10, 100, 600):
            answer = client.search(vectors[0], k, space=SPACE, return_attributes=["group"])
            assert answer.ids.tolist() == tied_ids[:k]
            assert answer.attributes["group"].tolist() == (np.abs(answer.ids) % 7).tolist()
        assert client.search(0 * vectors[0], 5, space=SPACE).ids.tolist() == sorted(ids)[:5]
        answer = client.search(
            vectors[0], 7, space=SPACE, group_limit=lockstep.GroupLimit("group", 1)
        )
        first_ids = {abs(item_id) % 7: item_id for item_id in reversed(tied_ids)}
        assert answer.ids.tolist() == sorted(first_ids.values())


@pytest.mark.parametrize("index", ["exact", "ivf"])
def test_many_blocked_string_ids_take_one_further_pass(store, start_cluster, index):
    vectors = make_vectors(20_000)
    ids = [f"sku-{row}" for row in range(len(vectors))]
    build_version(store, vectors, index, ids=ids)
    cluster = start_cluster(routers=1)
    cluster.run_command("rollout", "v1")
    ranked_ids = [ids[row] for row in np.argsort(-(vectors @ vectors[0]))]
    blocked_ids = "\n".join(ranked_ids[:8000])
    (cluster.directory / "blocked.txt").write_text(blocked_ids)
    cluster.run_command("blocklist", "add", "--file", cluster.directory / "blocked.txt")
    [router] = cluster.routers

    def takes_one_further_pass():
        def count_queries():
            return router.get_metric("lockstep_router_queries_total", code="OK")

        query_count = count_queries()
        pass_count = router.get_metric("lockstep_router_replans_total")
        with connect_client(cluster) as client:
            answer = client.search(vectors[0], 100, space=SPACE)
        assert len(set(answer.string_ids) & set(ranked_ids[8000:8100])) >= 90
        assert len(answer.string_ids) == 100
        assert not set(answer.string_ids) & set(ranked_ids[:8000])
        wait_until(lambda: count_queries() > query_count, "the metrics of the query")
        return router.get_metric("lockstep_router_replans_total") <= pass_count + 1

    wait_until(takes_one_further_pass, "the nodes to omit the blocked items", timeout_s=30)


@pytest.mark.parametrize("index", ["exact", "ivf"])
def test_many_excluded_string_ids_take_one_further_pass(store, start_cluster, index):
    vectors = make_vectors(20_000)
    ids = [f"sku-{row}" for row in range(len(vectors))]
    build_version(store, vectors, index, ids=ids)
    cluster = start_cluster(routers=1)
    cluster.run_command("rollout", "v1")
    found_count = 0
    with connect_client(cluster) as client:
        for vector in vectors[:20]:
            ranked_ids = [ids[row] for row in np.argsort(-(vectors @ vector))]
            answer = client.search(vector, 10, space=SPACE, exclude_ids=ranked_ids[:3000])
            assert len(set(answer.string_ids) - set(ranked_ids[:3000])) == 10
            found_count += len(set(answer.string_ids) & set(ranked_ids[3000:3010]))
    assert found_count >= 0.95 * 200
    [router] = cluster.routers
    wait_until(
        lambda: router.get_metric("lockstep_router_queries_total", code="OK") == 20, "metrics"
    )
    assert router.get_metric("lockstep_router_replans_total") <= 20


@pytest.mark.parametrize("value_bytes", [4, 256])
def test_passes_grow_if_nodes_get_only_part_of_the_exclusions(store, start_cluster, value_bytes):
    vectors = make_vectors(25_000)
    ids = [f"sku-{row:0250d}" for row in range(len(vectors))]
    attributes = {f"text{index}": ["x" * value_bytes] * len(ids) for index in range(16)}
    build_version(store, vectors, "exact", ids=ids, attributes=attributes)
    cluster = start_cluster(routers=1)
    cluster.run_command("rollout", "v1")
    ranked_ids = [ids[row] for row in np.argsort(-(vectors @ vectors[0]))]
    # Sub-queries carry 4 MiB, or 16,385 of these ids.
    options = {"exclude_ids": ranked_ids[:20_000], "return_attributes": list(attributes)}
    with connect_client(cluster) as client:
        answer = client.search(vectors[0], 10, space=SPACE, **options)
    assert len(set(answer.string_ids) & set(ranked_ids[20_000:20_100])) == 10
    [router] = cluster.routers
    wait_until(lambda: router.get_metric("lockstep_router_queries_total", code="OK"), "metrics")
    assert router.get_metric("lockstep_router_replans_total") <= 8


def test_number_names_its_string_id_beside_a_lost_shard(store, start_cluster):
    ids = [2**63 + row for row in range(1000)]
    build_version(store, make_vectors(1000), "exact", string_ids=list(map(str, ids)))
    cluster = start_cluster(nodes=2, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    cluster.nodes[0].kill()

    def is_answered(**fields):
        return cluster.try_search(allow_partial=True, **fields) is not None

    expected = [is_answered(string_item_id=str(item_id)) for item_id in ids[:20]]
    assert any(expected)
    assert [is_answered(item_id=item_id) for item_id in ids[:20]] == expected


def test_large_attributes_are_fetched_in_parts(store, start_cluster):
    attributes = {f"text{index}": ["x" * 256] * 10_000 for index in range(16)}
    vectors = make_vectors(10_000)
    build_version(store, vectors, "exact", attributes=attributes)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    with connect_client(cluster) as client:
        client.search(vectors[0], 10_000, space=SPACE, return_attributes=list(attributes))
    [router] = cluster.routers
    wait_until(lambda: router.get_metric("lockstep_router_queries_total", code="OK"), "metrics")
    # Replies of at most 4 MB.
    assert router.get_metric("lockstep_router_sub_queries_total") >= 10


def test_short_attributes_take_few_fetches(store, start_cluster):
    values = [str(row).ljust(20, "x") for row in range(10_000)]
    attributes = {f"text{index}": values for index in range(16)}
    vectors = make_vectors(len(values))
    build_version(store, vectors, "exact", attributes=attributes)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    cluster.routers[0].restart("--hedging=off")

    def count_sub_queries():
        return cluster.nodes[0].get_metric("lockstep_node_sub_queries_total")

    earlier_count = count_sub_queries()
    with connect_client(cluster) as client:
        answer = client.search(vectors[0], 10_000, space=SPACE, return_attributes=list(attributes))
    assert list(answer.attributes["text15"]) == [values[row] for row in answer.ids]
    # One search, a first part of 512 hits, and three of up to 4,096.
    assert 1 < count_sub_queries() - earlier_count <= 5


def make_text_attributes(row_count):
    """Returns 8 attributes of 256 bytes. Each value is distinct, and some are missing."""
    return {
        f"text{index}": [
            None if row % 97 == index else f"{index}-{row}".ljust(256, "x")
            for row in range(row_count)
        ]
        for index in range(8)
    }


@pytest.mark.parametrize(("index", "has_string_ids"), [("exact", True), ("ivf", False)])
def test_fetched_attributes_belong_to_their_hits(store, start_cluster, index, has_string_ids):
    vectors = make_vectors(12_000)
    ids = [f"sku-{row}" if has_string_ids else row - 500 for row in range(len(vectors))]
    rows_by_id = {item_id: row for row, item_id in enumerate(ids)}
    # The best hits share few groups, which takes several passes.
    ranks = np.argsort(np.argsort(-(vectors @ vectors[0])))
    attributes = make_text_attributes(len(ids)) | {
        "group": np.where(ranks < 5000, ranks % 7, ranks)
    }
    build_version(store, vectors, index, ids=ids, attributes=attributes)
    attributes["text3"][:50] = ["changed"] * 50
    cluster = start_cluster(nodes=4, replicas=2, routers=1)
    cluster.run_command("rollout", "v1")
    changes = [
        {"update": {"id": item_id, "attributes": {"text3": "changed"}}} for item_id in ids[:50]
    ]
    body = {"changes": changes, "wait_until_visible": True}
    assert cluster.routers[0].request_http("POST", "/v1/write", json=body).json()["errors"] == []
    names = list(make_text_attributes(0))
    with connect_client(cluster) as client:
        for options in [{}, {"group_limit": lockstep.GroupLimit("group", 2)}]:
            expected = client.search(vectors[0], 4000, space=SPACE, **options)
            answer = client.search(
                vectors[0], 4000, space=SPACE, return_attributes=names, **options
            )
            assert list(answer.ids) == list(expected.ids) and len(answer.ids) == 4000
            hit_ids = answer.string_ids if has_string_ids else answer.ids
            for name in names:
                values = [attributes[name][rows_by_id[item_id]] for item_id in hit_ids]
                assert list(answer.attributes[name]) == values, name


@pytest.mark.parametrize("replicas", [1, 2])
def test_node_dies_while_attributes_are_fetched(store, start_cluster, replicas):
    vectors = make_vectors(10_000)
    attributes = make_text_attributes(len(vectors))
    build_version(store, vectors, "exact", attributes=attributes)
    cluster = start_cluster(nodes=2, replicas=replicas, routers=1, enable_fault_injection=True)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    for node in cluster.nodes:
        node.inject_faults(delay_probability=1, delay_ms=200)
    options = {"space": SPACE, "return_attributes": list(attributes), "allow_partial": True}

    def count_sub_queries(node):
        return node.get_metric("lockstep_node_sub_queries_total", outcome="ok")

    with connect_client(cluster) as client, ThreadPoolExecutor(1) as executor:
        search = executor.submit(client.search, vectors[0], 10_000, **options)
        # The search has at most two rounds.
        wait_until(lambda: max(map(count_sub_queries, cluster.nodes)) > 2, "a fetch")
        max(cluster.nodes, key=count_sub_queries).kill()
        answer = search.result()
    assert (len(answer.ids) < len(vectors)) == bool(answer.missing_shards)
    assert replicas == 1 or not answer.missing_shards
    for name, values in attributes.items():
        assert list(answer.attributes[name]) == [values[row] for row in answer.ids], name


def read_cpu_nanoseconds(process, thread_name=None):
    paths = [
        Path(f"/proc/{process.pid}/task/{thread_id}/schedstat")
        for thread_id in list_threads(process.pid, thread_name)
    ]
    return sum(int(path.read_text().split()[0]) for path in paths)


def test_long_tags_are_not_normalized_on_the_event_loops(store, start_cluster):
    vectors = make_vectors(1000)
    tag = "a" + "\u0301" * 255 + "\u0316" * 256
    canonical_tag = "a" + "\u0316" * 10 + "\u0301"
    tags = [[canonical_tag] if row == 7 else [] for row in range(len(vectors))]
    build_version(store, vectors, "exact", tags=tags)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    tag_filter = {"any_of": [tag] * 1023 + ["a\u0301" + "\u0316" * 10]}
    for _ in range(40):
        assert cluster.search(vectors[0], filter=tag_filter).ids == [7]
    for process, loop_name in [(cluster.routers[0], "router"), (cluster.nodes[0], "query")]:
        assert 0 < read_cpu_nanoseconds(process, loop_name) < read_cpu_nanoseconds(process) / 2


def call_batch_method(process, method, requests):
    call = process.get_channel().unary_unary(f"/lockstep.v1.{method}")
    batch = search_pb2.BatchSearchRequest(requests=requests).SerializeToString()
    return search_pb2.BatchSearchResponse.FromString(call(batch, timeout=60)).responses


@pytest.mark.slow
def test_filters_of_a_batch_are_reserved_once(store, start_cluster):
    vectors = make_vectors(100)
    tags = [["caf\u00e9"] if row == 7 else [] for row in range(len(vectors))]
    build_version(store, vectors, "exact", tags=tags)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    tag_filter = {"any_of": ["cafe\u0301", *(f"brand={index}" for index in range(259))]}
    request = make_request(vectors[0], k=300, filter=tag_filter, timeout_ms=60_000)
    router = cluster.routers[0]
    responses = call_batch_method(router, "SearchService/BatchSearch", [request] * 10_000)
    assert [list(response.ids) for response in responses] == [[7]] * 10_000


@pytest.mark.slow
def test_batch_limit_of_strings_does_not_count_integer_ids_and_scores(store, start_cluster):
    vectors = make_vectors(10_000)
    ids = [f"sku-{row:07}" for row in range(len(vectors))]
    build_version(store, vectors, "exact", ids=ids)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    # 3,000,000 hits have 31 MiB of strings, and 72 MiB in all.
    with connect_client(cluster) as client:
        answers = client.search_batch(np.tile(vectors[0], (300, 1)), len(ids), space=SPACE)
    assert [len(answer.ids) for answer in answers] == [len(ids)] * 300
    assert sorted(answers[-1].string_ids) == ids


def test_exact_search_omits_string_ids_that_spell_numbers(store, start_cluster):
    first_number = 2**63
    vectors = make_vectors(1000)
    ids = [str(first_number + row) for row in range(1000)]
    build_version(store, vectors, "exact", ids=[*ids[:-1], "text"])
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    blocked_ids = [first_number + int(row) for row in np.argsort(-(vectors @ vectors[0]))[:3]]
    with lockstep.AdminClient(lockstep.read_controller_addresses(cluster.cluster_file)) as admin:
        admin.block_ids(blocked_ids[:2])
    requests = [
        make_request(vectors[0], version="v1", exclude_ids=excluded_ids)
        for excluded_ids in [[], blocked_ids[2:]]
    ]
    expected = call_batch_method(cluster.routers[0], "SearchService/BatchSearch", requests)
    assert not {str(number) for number in blocked_ids[:2]} & set(expected[0].string_ids)

    actual = call_batch_method(cluster.get_leader(), "AdminService/SearchExactly", requests)
    assert [row.ids for row in actual] == [row.ids for row in expected]


def test_search_command_reads_ids_in_the_type_of_the_pinned_version(store, start_cluster):
    vectors = make_vectors(1000)
    lockstep.build_version(store.uri, "v1", SPACE, vectors, binary=BINARY)
    padded_ids = [f"{row:04}" for row in range(1000)]
    lockstep.build_version(store.uri, "v2", "model-b", vectors, ids=padded_ids, binary=BINARY)
    cluster = start_cluster(routers=1)
    cluster.run_command("rollout", "v1")
    cluster.run_command("rollout", "v2", "--hold", "--accept-content-change")
    wait_until(lambda: cluster.try_search(vectors[0], space="model-b", version="v2"), "v2")
    best_ids = [padded_ids[row] for row in np.argsort(-(vectors @ vectors[7]))[:3]]
    flags = [f"--item-id={best_ids[0]}", f"--exclude-ids={best_ids[1]}", "--k=1", "--json"]
    result = cluster.run_command("search", "--pin-version=v2", *flags)
    assert json.loads(result.stdout)["string_ids"] == best_ids[2:]

"""The blocklist removes items from every answer, and survives everything that the store does."""

import re
import shutil
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from harness import Catalog, SearchError, check_answer, make_catalog, make_queries, run_lockstep

K = 100
QUERY = make_queries(1)[0]


@pytest.fixture
def version(store):
    return store.build_version("v1", make_catalog())


@pytest.fixture
def cluster(start_cluster, version):
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    return cluster


def list_blocked_ids(cluster):
    return [int(line) for line in cluster.run_command("blocklist", "list").stdout.splitlines()]


def check_routers(cluster, version, blocked_ids):
    for router in cluster.routers:
        answer = cluster.search(QUERY, K, router, space=version.catalog.space)
        check_answer(answer, version, QUERY, K, exclude_ids=blocked_ids)


def test_add_and_remove_take_effect_on_every_router(cluster, version):
    assert list_blocked_ids(cluster) == []
    best_ids = cluster.search(QUERY, 2 * K).ids
    cluster.run_command("blocklist", "add", *best_ids, best_ids[0], 2**64 - 1)
    assert list_blocked_ids(cluster) == sorted([*best_ids, 2**64 - 1])
    check_routers(cluster, version, best_ids)

    cluster.run_command("blocklist", "remove", *best_ids[::2], 999_999)
    check_routers(cluster, version, best_ids[1::2])
    cluster.run_command("blocklist", "remove", *list_blocked_ids(cluster))
    assert list_blocked_ids(cluster) == []
    check_routers(cluster, version, [])


def test_is_kept_across_rollout_and_rollback(cluster, store, version):
    blocked_ids = range(0, 3000, 2)
    cluster.run_command("blocklist", "add", *blocked_ids)
    new_version = store.build_version("v2", make_catalog(seed=1, space="model-b"))
    cluster.run_command("rollout", "v2")
    check_routers(cluster, new_version, blocked_ids)
    check_routers(cluster, version, blocked_ids)
    cluster.run_command("rollback", "--from=v2")
    check_routers(cluster, version, blocked_ids)


def test_survives_a_kill_of_every_process_and_the_loss_of_etcd(cluster, version):
    blocked_ids = sorted(cluster.search(QUERY, 10).ids)
    cluster.run_command("blocklist", "add", *blocked_ids)
    for process in cluster.processes.values():
        process.kill()
    cluster.stop()
    for process in cluster.etcd_members + cluster.routers:
        shutil.rmtree(process.data_directory)
    cluster.start()
    assert list_blocked_ids(cluster) == blocked_ids
    check_routers(cluster, version, blocked_ids)


def test_belongs_to_the_store_and_the_cluster_name(cluster, version, start_cluster):
    best_ids = cluster.search(QUERY, 20).ids
    cluster.run_command("blocklist", "add", *best_ids[:10])
    cluster.stop()
    other = start_cluster(cluster_name="other")
    other.run_command("rollout", "v1")
    check_routers(other, version, [])
    other.run_command("blocklist", "add", *best_ids[5:])
    other.stop()

    successor = start_cluster()
    successor.run_command("rollout", "v1")
    check_routers(successor, version, best_ids[:10])
    assert list_blocked_ids(successor) == sorted(best_ids[:10])
    successor.run_command("blocklist", "remove", *best_ids[:10])
    successor.controllers[0].restart()
    assert list_blocked_ids(successor) == []


def test_holds_a_million_ids_from_a_crlf_file(cluster, version, tmp_path):
    blocked_ids = np.random.default_rng(0).integers(2**40, 2**64, 1_000_000, dtype=np.uint64)
    blocked_ids[:2800] = np.arange(2800)
    path = tmp_path / "ids.txt"
    path.write_bytes("\r\n".join(map(str, blocked_ids.tolist())).encode() + b"\r\n\r\n")
    cluster.run_command("blocklist", "add", "--file", path)
    assert list_blocked_ids(cluster) == sorted(blocked_ids.tolist())
    check_routers(cluster, version, range(2800))


def test_million_blocked_strings_take_at_most_100_mib_in_a_router(store, start_cluster, tmp_path):
    path = tmp_path / "ids.txt"
    path.write_text("".join(f"item-{row}\n" for row in range(100)))
    store.build_version("v1", make_catalog(100, ids=None, shards=None), string_ids=path)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")

    def read_peak_mib():
        status = Path(f"/proc/{cluster.routers[0].pid}/status").read_text()
        return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) / 1024

    initial_mib = read_peak_mib()
    path.write_text("".join(f"sku-{index:032}\n" for index in range(1_000_000)))
    cluster.run_command("blocklist", "add", "--file", path)
    cluster.wait_for_status(lambda status: status["routers"][0]["blocklist_confirmed"])
    growth_mib = read_peak_mib() - initial_mib
    assert growth_mib <= 100, f"the router's peak memory grew by {growth_mib:.0f} MiB"


def test_malformed_file_changes_nothing(cluster):
    result = cluster.run_command("blocklist", "add", "--file=-", input="1\n-2\n", expected_status=1)
    assert '(line 2): "-2" is not an id' in result.stderr
    assert list_blocked_ids(cluster) == []


@pytest.mark.parametrize("index", ["exact", "ivf"])
def test_entry_blocks_exactly_its_id_in_every_type_of_version(
    store, start_cluster, tmp_path, index
):
    integers = [2**63, 2**64 - 3, 2**63 + 7, 1042]
    bracketed_ids = ["[1042]", "[a,b]", "[]", "[[1]]", "{}"]
    strings = [*map(str, integers), "-5", str(2**64 - 5), "a", "b", "1", *bracketed_ids]
    item_count = 60_000
    run_lockstep("generate", f"--output={tmp_path}", f"--items={item_count}", "--query-count=1")
    vectors = np.load(tmp_path / "vectors.npy")
    queries = np.load(tmp_path / "calibration_queries.npy")[:200]
    # The first rows are the best hits of the first query.
    catalog = Catalog(vectors[np.argsort(-(vectors @ queries[0]))], None, shard_count=1)
    other_ids = list(range(10**6, 10**6 + item_count))
    ids = np.array((integers + other_ids)[:item_count], dtype=np.uint64)
    store.build_version("integers", replace(catalog, ids=ids), queries, index=index)
    (ids_path := tmp_path / "ids.txt").write_text(
        "\n".join(map(str, (strings + other_ids)[:item_count]))
    )
    store.build_version(
        "strings", replace(catalog, space="model-b"), queries, index=index, string_ids=ids_path
    )
    cluster = start_cluster(routers=1)

    def find_omitted_ids(space, expected_ids):
        request = {"vectors": [{"space": space, "values": queries[0].tolist()}], "k": 100}
        body = cluster.routers[0].request_http("POST", "/v1/search", json=request).json()
        return set(map(str, expected_ids)) - set(body.get("string_ids") or body["ids"])

    cluster.run_command("rollout", "integers")
    cluster.run_command("blocklist", "add", *integers[:2])
    cluster.run_command("rollout", "strings", "--accept-content-change")
    assert cluster.get_status()["active"]["index_type"] == index
    assert find_omitted_ids("model-b", strings) == set(strings[:2])
    cluster.run_command("retire")
    cluster.run_command("blocklist", "remove", integers[0])
    flags = cluster.list_client_flags()
    run_lockstep("blocklist", "add", *flags, "--", integers[2], "-5", *bracketed_ids)
    assert find_omitted_ids("model-b", strings) == {*strings[1:3], "-5", *bracketed_ids}
    cluster.run_command("rollout", "integers", "--accept-content-change")
    assert find_omitted_ids("model-a", integers) == set(strings[1:3])


@pytest.mark.parametrize("index", ["exact", "ivf"])
@pytest.mark.parametrize("id_type", ["integer", "string"])
def test_blocked_item_is_not_found_as_item_id(store, start_cluster, tmp_path, index, id_type):
    run_lockstep("generate", f"--output={tmp_path}", "--items=20000", "--query-count=1")
    catalog = Catalog(np.load(tmp_path / "vectors.npy"), None, shard_count=4)
    flags, item_id, fields = {}, 7, {"item_id": 7}
    if id_type == "string":
        (ids_path := tmp_path / "ids.txt").write_text(
            "".join(f"sku-{row}\n" for row in range(20_000))
        )
        flags, item_id, fields = {"string_ids": ids_path}, "sku-7", {"string_item_id": "sku-7"}
    queries = np.load(tmp_path / "calibration_queries.npy")[:200]
    store.build_version("v1", catalog, queries, index=index, **flags)
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    assert cluster.get_status()["active"]["index_type"] == index
    expected_ids = cluster.search(**fields).ids
    cluster.run_command("blocklist", "add", item_id)
    for router in cluster.routers:
        for transport in ["grpc", "http"]:
            with pytest.raises(SearchError, match="NOT_FOUND"):
                cluster.search(router=router, transport=transport, **fields)
    cluster.run_command("blocklist", "remove", item_id)
    assert cluster.search(**fields).ids == expected_ids


def test_removal_of_a_padded_string_keeps_the_takedown_of_its_number(cluster, store, tmp_path):
    catalog = make_catalog()
    (ids_path := tmp_path / "ids.txt").write_text("\n".join(map(str, catalog.ids)))
    store.build_version("strings", Catalog(catalog.vectors, None, "model-b"), string_ids=ids_path)
    cluster.run_command("rollout", "strings", "--hold", "--accept-content-change")
    cluster.run_command("blocklist", "add", "7", "007")
    cluster.run_command("blocklist", "remove", "007")
    assert list_blocked_ids(cluster) == [7]


def test_takedown_of_a_padded_id_blocks_its_number_in_the_previous_version(
    cluster, store, version, tmp_path
):
    (ids_path := tmp_path / "ids.txt").write_text(
        "\n".join(f"{item_id:08}" for item_id in version.catalog.ids)
    )
    catalog = Catalog(version.catalog.vectors, None, "model-b")
    store.build_version("strings", catalog, string_ids=ids_path)
    best_id = cluster.search(QUERY).ids[0]
    cluster.run_command("rollout", "strings", "--accept-content-change", "--retain=1h")
    cluster.run_command("blocklist", "add", f"{best_id:08}")
    blocked_ids = cluster.run_command("blocklist", "list").stdout.split()
    assert sorted(blocked_ids) == [f"{best_id:08}", str(best_id)]
    check_routers(cluster, version, [best_id])
    cluster.run_command("rollback", "--from=strings")
    check_routers(cluster, version, [best_id])


def test_list_fails_if_its_output_cannot_be_written(cluster):
    cluster.run_command("blocklist", "add", 7)
    with open("/dev/full", "w") as output:
        command = cluster.start_command("blocklist", "list", stdout=output)
        assert "No space left" in command.communicate(timeout=180)[1]
    assert command.returncode == 1

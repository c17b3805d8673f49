"""The blocklist removes items from every answer, and survives everything that the store does."""

import contextlib
import shutil

import numpy as np
import pytest
from harness import check_answer, make_catalog, make_queries, wait_until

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


def check_routers_after_removal(cluster, version, blocked_ids):
    """A removal returns before all nodes apply it, so an answer may still omit an unblocked id."""

    def are_answers_complete():
        answers = [
            cluster.search(QUERY, K, router, space=version.catalog.space)
            for router in cluster.routers
        ]
        assert not any(set(answer.ids) & set(blocked_ids) for answer in answers)
        with contextlib.suppress(AssertionError):
            for answer in answers:
                check_answer(answer, version, QUERY, K, exclude_ids=blocked_ids)
            return True
        return False

    wait_until(are_answers_complete, "the unblocked items")


def test_add_and_remove_take_effect_on_every_router(cluster, version):
    assert list_blocked_ids(cluster) == []
    best_ids = cluster.search(QUERY, 2 * K).ids
    cluster.run_command("blocklist", "add", *best_ids, best_ids[0], 2**64 - 1)
    assert list_blocked_ids(cluster) == sorted([*best_ids, 2**64 - 1])
    check_routers(cluster, version, best_ids)

    cluster.run_command("blocklist", "remove", *best_ids[::2], 999_999)
    check_routers_after_removal(cluster, version, best_ids[1::2])
    cluster.run_command("blocklist", "remove", *list_blocked_ids(cluster))
    assert list_blocked_ids(cluster) == []
    check_routers_after_removal(cluster, version, [])


def test_is_kept_across_rollout_and_rollback(cluster, store, version):
    blocked_ids = range(0, 3000, 2)
    cluster.run_command("blocklist", "add", *blocked_ids)
    new_version = store.build_version("v2", make_catalog(seed=1, space="model-b"))
    cluster.run_command("rollout", "v2")
    check_routers(cluster, new_version, blocked_ids)
    check_routers(cluster, version, blocked_ids)
    cluster.run_command("rollback")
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


def test_new_cluster_inherits_the_blocklists_in_its_store(cluster, version, start_cluster):
    best_ids = cluster.search(QUERY, 20).ids
    cluster.run_command("blocklist", "add", *best_ids[:10])
    cluster.stop()
    unrestricted = start_cluster(controller_flag=["--ignore-other-blocklists"])
    unrestricted.run_command("rollout", "v1")
    check_routers(unrestricted, version, [])
    unrestricted.run_command("blocklist", "add", *best_ids[5:])
    unrestricted.stop()

    successor = start_cluster()
    successor.run_command("rollout", "v1")
    check_routers(successor, version, best_ids)
    assert list_blocked_ids(successor) == sorted(best_ids)


def test_removal_of_inherited_ids_survives_a_restart(cluster, start_cluster):
    cluster.run_command("blocklist", "add", 1, 2)
    successor = start_cluster()
    successor.run_command("blocklist", "remove", 1, 2)
    successor.controllers[0].restart()
    assert list_blocked_ids(successor) == []
    assert list_blocked_ids(cluster) == [1, 2]


def test_unreadable_inherited_blocklist_refuses_the_rollout(cluster, store, start_cluster):
    files = set(store.path.rglob("*"))
    cluster.run_command("blocklist", "add", 1)
    cluster.stop()
    [blob] = [path for path in set(store.path.glob("blobs/**/*")) - files if path.is_file()]
    blob.unlink()
    error = start_cluster().run_command("rollout", "v1", expected_status=1).stderr
    assert "cannot inherit the blocklist" in error


def test_holds_a_million_ids_from_a_crlf_file(cluster, version, tmp_path):
    blocked_ids = np.random.default_rng(0).integers(2**40, 2**64, 1_000_000, dtype=np.uint64)
    blocked_ids[:2800] = np.arange(2800)
    path = tmp_path / "ids.txt"
    path.write_bytes("\r\n".join(map(str, blocked_ids.tolist())).encode() + b"\r\n\r\n")
    cluster.run_command("blocklist", "add", "--file", path)
    assert list_blocked_ids(cluster) == sorted(blocked_ids.tolist())
    cluster.wait_for_status(
        lambda status: all(router["blocklist_confirmed"] for router in status["routers"])
    )
    check_routers(cluster, version, range(2800))


def test_malformed_file_changes_nothing(cluster):
    result = cluster.run_command("blocklist", "add", "--file=-", input="1\n-2\n", expected_status=1)
    assert '(line 2): "-2" is not an id' in result.stderr
    assert list_blocked_ids(cluster) == []

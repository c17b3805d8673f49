"""Opens the store, the data directories and the etcd state that each release has written."""

import shutil
import tarfile
from pathlib import Path

import numpy as np
import pytest
from harness import check_answer, measure_recall, wait_until
from harness.etcd import restore_etcd_member

from compatibility.fixture import BLOCKED_IDS, load_versions

ARCHIVES = sorted(Path(__file__).parent.glob("*.tar.xz"))
CLUSTER_FLAGS = {"nodes": 1, "replicas": 1, "routers": 1}


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name)
def fixture_directory(request, tmp_path):
    with tarfile.open(request.param) as archive:
        archive.extractall(tmp_path / "fixture")
    return tmp_path / "fixture"


def check_version(cluster, directory, name, blocked_ids):
    version = load_versions(directory)[name]
    space = version.catalog.space
    wait_until(lambda: cluster.try_search(np.ones(8), space=space), f"an answer from {name}")
    recalls = []
    for query in np.load(directory / "queries.npy")[:10]:
        for tag_filter in (None, {"all_of": ["category:3"]}):
            conditions = {"filter": tag_filter, "exclude_ids": blocked_ids}
            answer = cluster.search(query, 300, space=space, filter=tag_filter)
            check_answer(answer, version, query, 300, **conditions)
            recalls.append(measure_recall(answer, version, query, 300, **conditions))
    assert np.mean(recalls) >= 0.9
    everything = cluster.search(np.ones(8), 10_000, space=space).ids
    assert sorted(everything + blocked_ids) == version.catalog.ids.tolist()


def erase_cluster_state(cluster, store):
    for process in cluster.processes.values():
        process.erase_data()
    shutil.rmtree(store.path)


def restart_processes(cluster):
    for process in cluster.etcd_members + cluster.controllers + cluster.nodes + cluster.routers:
        process.restart()


def test_versions_roll_out_and_serve_as_a_base(fixture_directory, store, start_cluster):
    shutil.copytree(
        fixture_directory / "store",
        store.path,
        ignore=shutil.ignore_patterns("control"),
        dirs_exist_ok=True,
    )
    cluster = start_cluster(**CLUSTER_FLAGS)
    for name in ("exact", "ivf", "refresh"):
        cluster.run_command("rollout", name)
        check_version(cluster, fixture_directory, name, [])

    base = load_versions(fixture_directory)["refresh"]
    store.build_refresh("new", base, base.catalog.perturb_shards([0], scale=0.01), [0])
    cluster.run_command("rollout", "new")
    assert cluster.get_status()["active"]["version"] == "new"


def test_data_directories_serve_with_an_empty_etcd_and_no_store(
    fixture_directory, store, start_cluster
):
    cluster = start_cluster(**CLUSTER_FLAGS)
    erase_cluster_state(cluster, store)
    for process in cluster.nodes + cluster.routers:
        shutil.copytree(fixture_directory / process.name, process.data_directory)
    restart_processes(cluster)
    for name in ("ivf", "exact"):
        check_version(cluster, fixture_directory, name, BLOCKED_IDS)


@pytest.mark.parametrize("source", ["etcd", "store"])
def test_control_plane_state_resumes(fixture_directory, store, start_cluster, source):
    cluster = start_cluster(**CLUSTER_FLAGS)
    erase_cluster_state(cluster, store)
    shutil.copytree(fixture_directory / "store", store.path)
    if source == "etcd":
        restore_etcd_member(cluster.etcd_members[0], fixture_directory / "etcd.snapshot")
    else:
        (control_directory,) = (store.path / "control").iterdir()
        cluster.controllers[0].argv.append(f"--recover-cluster-id={control_directory.name}")
    restart_processes(cluster)

    cluster.wait_for_status(lambda status: status["epoch"] == 2)
    assert cluster.run_command("blocklist", "list").stdout.split() == list(map(str, BLOCKED_IDS))
    check_version(cluster, fixture_directory, "ivf", BLOCKED_IDS)
    cluster.run_command("rollback")
    assert cluster.get_status()["epoch"] == 3
    check_version(cluster, fixture_directory, "exact", BLOCKED_IDS)

"""Continues a cluster from the store and the data directory of each release since 0.4.0."""

import tarfile
from pathlib import Path

import pytest
from harness import Cluster, Store, wait_until
from harness.item_model import QUERY, SPACES

from compatibility.disk_fixture import CHANGE, CLUSTER_FLAGS, make_exported_model

ARCHIVES = sorted(Path(__file__).parent.glob("disks/*.tar.xz"))


@pytest.mark.parametrize("archive_path", ARCHIVES, ids=lambda path: path.name)
def test_stored_versions_are_those_of_the_default_alias(archive_path, tmp_path):
    with tarfile.open(archive_path) as archive:
        archive.extractall(tmp_path)
    model = make_exported_model()
    model.apply_changes([CHANGE])
    with Cluster(tmp_path / "cluster", Store(tmp_path / "store"), **CLUSTER_FLAGS) as cluster:
        for name, space in zip(["first", "second"], SPACES, strict=True):
            wait_until(lambda space=space: cluster.try_search(QUERY, space=space), "an answer")
            model.check_cluster(cluster, name, space)
        assert cluster.search(item_id=1, alias="default").version == "first"
        status = cluster.get_status()
        (alias,) = status["aliases"]
        assert (alias["alias"], alias["previous"]["version"]) == ("default", "second")
        assert "the retire command" in alias["rollout"]["waiting_for"]
        assert {activation["alias"] for activation in status["history"]} == {"default"}
        assert status["nodes"][0]["fetched_segment_count"] == 0

        cluster.run_command("retire")
        cluster.run_command("rollout", "second", "--alias=trial")
        model.check_cluster(cluster, "second", SPACES[1])
        model.check_cluster(cluster, "first", SPACES[0])

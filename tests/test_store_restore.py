"""Rollouts after a restore of the store from a backup that lacks the active version."""

import pytest
from harness import make_catalog


@pytest.mark.parametrize("keeps_first_version", [True, False])
def test_a_new_version_can_become_active(store, start_cluster, keeps_first_version):
    catalog = make_catalog()
    store.build_version("v1", catalog)
    backup_paths = set(store.path.glob("*/*")) if keeps_first_version else set()
    store.build_version("v2", catalog.perturb_shards([0]))
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    cluster.run_command("rollout", "v2", "--retain=0s", "--wait-for=complete")
    for path in {*store.path.glob("blobs/*"), *store.path.glob("versions/*")} - backup_paths:
        path.unlink(missing_ok=True)

    store.build_version("v3", catalog.perturb_shards([1]))
    refusal = cluster.run_command("rollout", "v3", expected_status=1).stderr
    assert "cannot be compared" in refusal and "--accept-content-change" in refusal
    if keeps_first_version:
        store.build_version("mislabelled", make_catalog(seed=1))
        arguments = ["rollout", "mislabelled", "--accept-content-change"]
        assert 'than version "v1"' in cluster.run_command(*arguments, expected_status=1).stderr
    cluster.run_command("rollout", "v3", "--accept-content-change")

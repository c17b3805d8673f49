"""A rollout is accepted only if the change log can complete its version, in its space."""

import hashlib
import json
from dataclasses import replace

import numpy as np
import pytest
from harness import make_catalog, make_queries
from harness.admin import call_admin_service
from harness.recovery import delete_item
from harness.store import read_manifest
from harness.write_calls import send_write
from lockstep.v1 import admin_pb2

CATALOG = make_catalog()
PROBES = make_queries(8)


@pytest.fixture
def cluster(store, start_cluster):
    store.build_version("v1", CATALOG)
    cluster = start_cluster(servers=1, replicas=1)
    cluster.run_command("rollout", "v1")
    return cluster


def save_array(path, array):
    np.save(path, array)
    return path


def check_refusal(cluster, version, message):
    for flags in [["--dry-run"], ["--force", "--accept-content-change"]]:
        assert message in cluster.run_command("rollout", version, *flags, expected_status=1).stderr


def test_version_without_a_position_is_first_accepted_only_before_a_write(cluster, store):
    for name in ["v2", "v3"]:
        store.build_version(name, CATALOG.perturb_shards([int(name[1])]))
    cluster.run_command("rollout", "v2")
    delete_item(cluster.servers[0], 5)
    check_refusal(cluster, "v3", "built without --log-position")
    cluster.controllers[0].restart()
    cluster.run_command("rollout", "v1")
    assert 5 not in cluster.search(CATALOG.vectors[5]).ids


def test_position_beyond_the_log_is_refused(cluster, store):
    assert "ends at" in store.run_build("v2", CATALOG, None, 1, log_position=1000).stderr
    # As if the log had been restored from a backup after the build.
    store.build_version("v2", CATALOG, log_position=1)
    manifest = read_manifest(store, "v2")
    manifest["segments"][0]["log_position"] = "1000"
    content = json.dumps(manifest).encode()
    for key in ["manifests/v2.json", f"objects/{hashlib.sha256(content).hexdigest()}"]:
        (store.path / key).write_bytes(content)
    check_refusal(cluster, "v2", "the change log of this cluster ends at")


def test_truncation_keeps_the_changes_of_versions_in_use(cluster, store):
    def truncate_log(request_id):
        request = admin_pb2.TruncateLogRequest(header={"request_id": request_id}, log_position=999)
        call_admin_service(cluster, "TruncateLog", request)

    store.build_version("old", CATALOG.perturb_shards([1]), log_position=0)
    position = delete_item(cluster.servers[0], 5)
    truncate_log("while v1 is active")
    cluster.run_command("rollout", "old", "--dry-run")
    for shard, name in enumerate(["v2", "v3"]):
        store.build_version(name, CATALOG.perturb_shards([shard]), log_position=position)
        cluster.run_command("rollout", name)
    truncate_log("afterwards")
    check_refusal(cluster, "old", f"reaches back only to {position}")
    result = cluster.run_command("rollback", "--to=v1", expected_status=1)
    assert "reaches back only" in result.stderr


def test_written_value_must_fit_the_version(cluster, store, tmp_path):
    cluster.run_command("attribute", "create", "price:string")
    update = {"update": {"id": "5", "attributes": {"price": "on request"}}}
    position = send_write(cluster.servers[0], {"changes": [update]}).log_position
    prices_path = save_array(tmp_path / "prices.npy", np.arange(len(CATALOG.ids)))
    for name, log_position in [("early", position - 1), ("late", position)]:
        flags = {"attribute": f"price={prices_path}", "log_position": log_position}
        store.build_version(name, CATALOG, **flags)
    check_refusal(cluster, "early", f"cannot apply the write at log position {position}")
    cluster.run_command("rollout", "late")


def test_first_rollout_records_the_probes_of_its_space(cluster, store, tmp_path):
    catalog = replace(CATALOG, space="model-b")
    for name, probes in [("first", PROBES), ("same", PROBES * 1.001), ("other", PROBES[::-1])]:
        store.build_version(name, catalog, probes=save_array(tmp_path / "probes.npy", probes))
    store.build_version("none", catalog)
    cluster.run_command("rollout", "first", "--retain=0s", "--wait-for=complete")
    spaces = {space["name"]: space["probe_count"] for space in cluster.get_status()["spaces"]}
    assert spaces == {"model-a": 0, "model-b": 8}
    check_refusal(cluster, "other", "is not in space")
    check_refusal(cluster, "none", "build it with --probes")
    cluster.run_command("rollout", "same")


def test_space_keeps_its_dimension_and_its_probes(cluster, tmp_path):
    def create_space(*flags, expected_status=0, dimension=PROBES.shape[1]):
        arguments = ["space", "create", "model-a", f"--dimension={dimension}", *flags]
        return cluster.run_command(*arguments, expected_status=expected_status).stderr

    probes_flag = f"--probes={save_array(tmp_path / 'probes.npy', PROBES)}"
    other_flag = f"--probes={save_array(tmp_path / 'other.npy', PROBES[::-1])}"
    assert "has dimension" in create_space("--unverified", dimension=3, expected_status=1)
    for flag in ["--unverified", probes_flag, probes_flag]:
        create_space(flag)
    assert "other probes" in create_space(other_flag, expected_status=1)
    assert "cannot become unverified" in create_space("--unverified", expected_status=1)

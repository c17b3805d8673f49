"""A store that is slow or full."""

import shutil
import subprocess
import threading
import time

import numpy as np
import pytest
from faults.network import can_create_namespaces
from harness import make_catalog, wait_until
from harness.binary import BINARY, skip_outside_ci
from harness.mock_s3 import make_error
from harness.recovery import delete_item, wait_for_live_nodes

pytestmark = pytest.mark.slow


def is_entry_write(request):
    return request.method == "PUT" and "/log/" in request.path


def test_build_needs_no_space_in_the_root_if_objects_is_another_mount(tmp_path):
    if not can_create_namespaces():
        skip_outside_ci("cannot create a mount namespace")
    for name in ("root", "volume"):
        (tmp_path / name).mkdir()
    np.save(tmp_path / "vectors.npy", make_catalog(20_000).vectors)
    script = (
        "mount -t tmpfs -o size=128k root root && mkdir root/objects && "
        'mount --bind volume root/objects && exec "$@"'
    )
    prefix = [shutil.which("unshare"), "--mount", "--propagation=private", "/bin/sh", "-c", script]
    flags = ["--store=root", "--version=v1", "--space=a", "--vectors=vectors.npy", "--shards=1"]
    flags += ["--index=exact", "--log-position=0"]
    subprocess.run([*prefix, "sh", BINARY, "build", *flags], cwd=tmp_path, check=True)
    assert max(path.stat().st_size for path in (tmp_path / "volume").iterdir()) > 128 << 10


def test_slow_append_is_no_loss_of_etcd(mock_s3, start_cluster):
    store = mock_s3.make_store()
    store.build_version("v1", make_catalog())
    cluster = start_cluster(store, servers=2, replicas=2, min_replicas=1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    cluster.servers[1].terminate()
    wait_for_live_nodes(cluster, 1)
    cluster.run_command("blocklist", "add", 5)

    # Longer than the leader waits for an append within one step.
    mock_s3.intercept_request = lambda request: is_entry_write(request) and time.sleep(1.5)
    cluster.run_command("attribute", "create", "weight:float32")
    mock_s3.intercept_request = lambda request: None
    cluster.run_command("blocklist", "add", 6)
    assert cluster.get_leader().get_metric("lockstep_controller_adopted_tables_total") == 0


def fill_store(mock_s3, accepts_empty_objects):
    """Refuses writes until an object other than a lock is deleted."""
    has_space = threading.Event()

    def intercept_request(request):
        if request.method == "DELETE" and "/locks/" not in request.path:
            has_space.set()
        needs_space = request.method == "PUT" and (request.body or not accepts_empty_objects)
        if needs_space and not has_space.is_set():
            return make_error(507, "XMinioStorageFull")
        return None

    mock_s3.intercept_request = intercept_request


@pytest.mark.parametrize(
    ("garbage", "accepts_empty_objects"), [("entries", True), ("entries", False), ("version", True)]
)
def test_gc_frees_a_full_store(mock_s3, start_cluster, garbage, accepts_empty_objects):
    store = mock_s3.make_store()
    store.build_version("v1", make_catalog())
    if garbage == "version":
        store.build_version("unused", make_catalog(seed=1))
    cluster = start_cluster(store, servers=1, replicas=1)
    cluster.run_command("rollout", "v1")
    if garbage == "entries":
        while not any("/checkpoints/" in key for key in list(mock_s3.objects)):
            position = delete_item(cluster.routers[0], 0)
        wait_until(lambda: delete_item(cluster.routers[0], 0) > position + 10, "an announcement")
    object_count = len(mock_s3.objects)

    fill_store(mock_s3, accepts_empty_objects)
    flags = [f"--store={store.uri}", "--min-age=0s", "--retry-period=1s"]
    cluster.run_command("gc", *flags, environment=store.environment)
    assert len(mock_s3.objects) < object_count
    assert "manifests/unused.json" not in mock_s3.objects
    cluster.run_command("blocklist", "add", 5)


@pytest.mark.parametrize("accepts_empty_objects", [True, False])
def test_gc_frees_a_full_store_after_a_change_of_leader(
    mock_s3, start_cluster, accepts_empty_objects
):
    store = mock_s3.make_store()
    store.build_version("v1", make_catalog())
    cluster = start_cluster(store, servers=1, replicas=1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")

    def list_entry_keys():
        return sorted(key for key in list(mock_s3.objects) if "/log/" in key)

    cluster.controllers[0].terminate()
    first_term_keys = list_entry_keys()
    cluster.controllers[0].restart()
    wait_until(
        lambda: cluster.run_command("blocklist", "add", 4, expected_status=None).returncode == 0,
        "a takedown in the second term",
    )
    while not any("/checkpoints/" in key for key in list(mock_s3.objects)):
        position = delete_item(cluster.routers[0], 0)
    wait_until(lambda: delete_item(cluster.routers[0], 0) > position + 10, "an announcement")
    fence_key = list_entry_keys()[len(first_term_keys)]
    # The store has space only after the deletion of 100 entries of the second term.
    blocking_key = list_entry_keys()[len(first_term_keys) + 100]

    def intercept_request(request):
        needs_space = request.method == "PUT" and (request.body or not accepts_empty_objects)
        if needs_space and blocking_key in mock_s3.objects:
            return make_error(507, "XMinioStorageFull")
        return None

    mock_s3.intercept_request = intercept_request
    flags = [f"--store={store.uri}", "--min-age=0s", "--retry-period=1s"]
    result = cluster.run_command("gc", *flags, environment=store.environment, expected_status=None)
    assert result.returncode == 0, result.stderr
    assert blocking_key not in mock_s3.objects
    assert mock_s3.objects[fence_key][0] == b"a leader's term started here...\n"
    cluster.run_command("blocklist", "add", 5)

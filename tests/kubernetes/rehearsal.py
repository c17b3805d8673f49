"""The chart's life cycle under reads and writes. scripts/test-kubernetes.sh runs this file."""

import contextlib
import itertools
import json
import os
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import lockstep
import numpy as np
import pytest
from control_plane import ControlPlane, run_program
from harness import REPOSITORY, wait_until
from harness.examples import list_examples
from kubelet import PODS, Kubelet
from pod_network import DOMAIN, run_pod_network

ITEM_COUNT = 2000
VECTOR = np.ones(128, np.float32)
VALUES = {
    "image": {"repository": "localhost/lockstep"},
    "store": {"claimName": "store"},
    "minReadySeconds": 1,
    "server": {"args": ["--threads=1", "--index-memory-limit=1GiB"]},
}
STORE_CLAIM = {
    "metadata": {"name": "store"},
    "spec": {"accessModes": ["ReadWriteMany"], "resources": {"requests": {"storage": "1Gi"}}},
}

pytestmark = pytest.mark.filterwarnings("ignore:Unverified HTTPS request")


@pytest.fixture
def control_plane(tmp_path, monkeypatch):
    assert not run_program("ip", "address", "show", "up"), "run scripts/test-kubernetes.sh"
    run_program("mount", "-t", "tmpfs", "tmpfs", "/run")
    monkeypatch.chdir(tmp_path)
    with ControlPlane(tmp_path) as control_plane:
        control_plane.start_programs()
        monkeypatch.setenv("KUBECONFIG", str(control_plane.kubeconfig))
        with run_pod_network(control_plane):
            yield control_plane


@contextlib.contextmanager
def run_checked_load(directory):
    """Fails if a call does, or an answer lacks an item of the export or an acknowledged write."""
    is_done = threading.Event()
    written_ids, log_positions = [], [0]

    def connect_client(client_type, token_name):
        token = (directory / token_name).read_text().strip()
        return client_type(f"lockstep.{DOMAIN}:7100", token=token, tls_ca=directory / "ca.crt")

    def write_items():
        with connect_client(lockstep.WriteClient, "write") as writer:
            for item_id in itertools.count(10**6):
                if is_done.wait(0.1):
                    return len(written_ids)
                result = writer.write([lockstep.Put(item_id, vectors={"model-a": VECTOR})])
                log_positions.append(result.log_position)
                written_ids.append(item_id)

    def search_items():
        with connect_client(lockstep.Client, "search") as client:
            for search_count in itertools.count():
                if is_done.wait(0.02):
                    return search_count
                expected_ids = set(written_ids)
                options = {"min_log_position": log_positions[-1], "timeout_s": 10}
                ids = client.search(VECTOR, k=10_000, space="model-a", **options).ids.tolist()
                assert expected_ids <= set(ids)
                assert len(set(ids) - set(range(10**6, 10**6 + 10_000))) == ITEM_COUNT

    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(write_items), executor.submit(search_items)]
        try:
            yield
        finally:
            is_done.set()
        print("writes and searches:", [future.result() for future in futures])


def test_chart_serves_through_updates_scaling_and_evictions(control_plane, tmp_path):
    def run_helm(action, *flags):
        chart = REPOSITORY / "deploy/helm/lockstep"
        run_program("helm", action, "lockstep", chart, "-f", "values.json", *flags)

    def wait_until_ready(component):
        run_program(
            "kubectl", "rollout", "status", f"statefulset/lockstep-{component}", "--timeout=3m"
        )

    def run_lockstep(*arguments):
        return kubelet.find_pod("lockstep-controller-0").run_command("lockstep", *arguments)

    def check_servers(server_count):
        def count_replicas():
            status = json.loads(run_lockstep("status", "--json"))
            counts = Counter()
            for node in status["nodes"]:
                counts[node["zone"]] += sum(row["state"] == "serving" for row in node["replicas"])
            return len(status["nodes"]), counts, status["problems"]

        expected = server_count, dict.fromkeys("abc", 12), []
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: count_replicas() == expected, interval_s=1)
        assert count_replicas() == expected

    def evict_pod(name):
        body = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
        return control_plane.send_request("POST", f"{PODS}/{name}/eviction", body).status_code

    def build_version(name):
        flags = ["--space=model-a", "--vectors=vectors.npy", "--shards=12", "--log-position=0"]
        run_lockstep("build", f"--version={name}", "--index=exact", *flags)

    def roll_out_version(name):
        run_lockstep("rollout", name, "--wait-for=complete", "--retain=0s")

    labels = {"pod-security.kubernetes.io/enforce": "restricted"}
    control_plane.call_api("PATCH", "namespaces/default", {"metadata": {"labels": labels}})
    control_plane.call_api("POST", "namespaces/default/persistentvolumeclaims", STORE_CLAIM)
    [(_, create_secrets), *_] = list_examples("docs/operations/kubernetes.md")
    run_program("bash", "-ec", create_secrets, env=os.environ)
    (tmp_path / "values.json").write_text(json.dumps(VALUES))
    ingest = "ingest.count=1,ingest.topic=changes,ingest.brokers={127.0.0.1:9092}"
    with Kubelet(control_plane) as kubelet:
        run_helm("install")
        wait_until_ready("controller")
        run_lockstep("generate", "--output=.", f"--items={ITEM_COUNT}")
        build_version("v1")
        wait_until_ready("server")
        roll_out_version("v1")
        run_lockstep("space", "create", "model-a", "--dimension=128", "--unverified")
        check_servers(3)
        with run_checked_load(tmp_path):
            run_helm("upgrade", "--wait", "--set", f"server.count=6,{ingest}")
            check_servers(6)
            build_version("v2")
            roll_out_version("v2")
            run_helm("upgrade", "--wait", "--set", "server.count=3")
            check_servers(3)
            old_pod_count = len(kubelet.pods)
            run_helm("upgrade", "--wait", "--set-string", "podAnnotations.revision=2")
            # Three StatefulSets of three pods, and the two hooks.
            assert len(kubelet.pods) == old_pod_count + 11
            check_servers(3)
            assert [evict_pod(f"lockstep-server-{index}") for index in range(2)] == [201, 429]
            wait_until(lambda: evict_pod("lockstep-server-1") == 201, interval_s=0.5)
            wait_until(lambda: evict_pod("lockstep-server-2") == 201, interval_s=0.5)
            check_servers(3)
    # etcd ends with the signal that it has handled.
    crashed_pods = [
        (pod.name, pod.exit_statuses)
        for pod in kubelet.pods.values()
        if pod.exit_statuses != [-15 if "etcd" in pod.name else 0]
    ]
    assert not crashed_pods

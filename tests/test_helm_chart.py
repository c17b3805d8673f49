"""The chart renders, and passes only what the program reads. See also tests/kubernetes."""

import json
import os
import re
import resource
import subprocess

import pytest
import yaml
from harness import REPOSITORY, find_tool, run_lockstep

CHART = REPOSITORY / "deploy/helm/lockstep"
REQUIRED_VALUES = ["image.repository=lockstep", "store.uri=s3://bucket/prefix"]
INGEST_VALUES = ["ingest.count=2", "ingest.brokers={kafka:9092}", "ingest.topic=changes"]


def run_helm(*values):
    argv = [find_tool("helm"), "template", "shop", CHART, *(f"--set={text}" for text in values)]
    return subprocess.run(argv, capture_output=True, text=True, timeout=60)


def render_objects(*values):
    result = run_helm(*REQUIRED_VALUES, *values)
    assert result.returncode == 0, result.stderr
    documents = filter(None, yaml.safe_load_all(result.stdout))
    return {(entry["kind"], entry["metadata"]["name"]): entry for entry in documents}


@pytest.mark.parametrize(
    "values",
    [
        [],
        ["store.uri=", "store.claimName=store", "zoneLabel=", "spreadsOverHosts=false"],
        ["ingest.configSecret=kafka", "store.environmentSecret=aws", "storageClassName=fast"],
    ],
)
def test_containers_use_existing_flags_ports_and_volumes(values):
    objects = render_objects(*INGEST_VALUES, *values)
    variables = run_lockstep("server", "--help").stdout + run_lockstep("status", "--help").stdout
    release = run_lockstep("--version").stdout.split()[-1]
    for component in ["server", "controller", "etcd", "ingest"]:
        kind = "Deployment" if component == "ingest" else "StatefulSet"
        workload = objects[kind, f"shop-lockstep-{component}"]["spec"]
        pod = workload["template"]["spec"]
        [container] = pod["containers"]
        assert container["image"] == f"lockstep:{release}"
        for variable in container["env"]:
            assert variable["name"] == "POD_NAME" or f"Env:{variable['name']})" in variables
        if component != "etcd":
            help_text = run_lockstep(component, "--help").stdout + " --config "
            arguments = " ".join(container["args"])
            assert all(f" {flag} " in help_text for flag in re.findall(r"--[\w-]+", arguments))
            for port in container["ports"]:
                assert f"--{port['name']}-port={port['containerPort']}" in container["args"]
        claims = [claim["metadata"] for claim in workload.get("volumeClaimTemplates", [])]
        volume_names = {volume["name"] for volume in pod["volumes"] + claims}
        assert {mount["name"] for mount in container["volumeMounts"]} <= volume_names


def test_server_count_restarts_no_pod():
    def list_templates(objects):
        return [
            entry["spec"]["template"] for key, entry in objects.items() if key[0] == "StatefulSet"
        ]

    assert list_templates(render_objects("server.count=48")) == list_templates(render_objects())


@pytest.mark.parametrize(
    ("value", "message"),
    [
        ("image.repository=", "image.repository is required"),
        ("store.uri=", "exactly one of store.uri and store.claimName"),
        ("store.claimName=store", "exactly one of store.uri and store.claimName"),
        ("ingest.count=1", "ingest.brokers is required"),
    ],
)
def test_incomplete_values_are_refused(value, message):
    result = run_helm(*REQUIRED_VALUES, value)
    assert result.returncode != 0
    assert message in result.stderr


def test_each_workload_has_a_disruption_budget():
    for values in [[], INGEST_VALUES]:
        objects = render_objects(*values)
        workload_names = {name for kind, name in objects if kind in ("Deployment", "StatefulSet")}
        assert {name for kind, name in objects if kind == "PodDisruptionBudget"} == workload_names


def test_hook_reads_a_large_status_without_writing_a_file(tmp_path):
    """The hook's file system is read-only, which a file size limit of 0 stands for."""
    nodes = [{"name": f"server-{index}", "replicas": [0] * 10_000} for index in range(4)]
    (tmp_path / "status.json").write_text(json.dumps({"nodes": nodes}))
    (tmp_path / "lockstep").write_text(
        '#!/bin/sh\nif [ "$1" = status ]; then cat status.json; else echo "$@"; fi\n'
    )
    (tmp_path / "lockstep").chmod(0o755)
    variables = {"SERVER_PREFIX": "server-", "SERVER_COUNT": "3"}
    output = subprocess.check_output(
        ["bash", CHART / "files/scale-down.sh", "remove"],
        cwd=tmp_path,
        env=variables | {"PATH": f"{tmp_path}:{os.environ['PATH']}"},
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0)),
        text=True,
    )
    assert output == "remove-node server-3\n"

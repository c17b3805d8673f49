"""A stand-in for the kubelets and the volume provisioner.

A container is a process in the image's read-only root file system, with the image's user. Each pod
has a network namespace with a new address. Resource limits and liveness probes are not applied.
"""

import base64
import contextlib
import itertools
import json
import os
import re
import shlex
import shutil
import subprocess
import threading
import time
from pathlib import Path

import requests
from control_plane import API_PORT, HOST_ADDRESS, run_program

IMAGE_ROOT = Path(os.environ["IMAGE_ROOT"])
IMAGE_CONFIG = json.loads(os.environ["IMAGE_CONFIG"])
PODS = "namespaces/default/pods"
POLL_INTERVAL_S = 0.3


class Pod:
    def __init__(self, control_plane, manifest, index):
        self._control_plane = control_plane
        self.name, self.uid = manifest["metadata"]["name"], manifest["metadata"]["uid"]
        self._spec = manifest["spec"]
        self._container = self._spec["containers"][0]
        self._address = f"10.244.2.{index}"
        self._namespace = f"pod-{index}"
        self._log_path = control_plane.directory / f"{self.name}.log"
        self._status = None
        self.is_deleted = threading.Event()
        self.exit_statuses = []
        self.thread = threading.Thread(target=self._run_pod)

    def run_command(self, *argv):
        """As `kubectl exec` does."""
        return run_program(*self._make_argv(self._container | {"command": argv, "args": []}))

    def _run_pod(self):
        name = self._namespace
        for command in [
            f"netns add {name}",
            f"link add {name} up master pods type veth peer name eth0 netns {name}",
            f"-n {name} address add {self._address}/16 dev eth0",
            f"-n {name} link set eth0 up",
            f"-n {name} link set lo up",
        ]:
            run_program("ip", *command.split())
        self._volumes = {entry["name"]: self._make_volume(entry) for entry in self._spec["volumes"]}
        self._report_status("Pending")
        for container in self._spec.get("initContainers", []):
            run_program(*self._make_argv(container))
        while not self.is_deleted.is_set():
            self.exit_statuses.append(self._run_container())
            if self._spec["restartPolicy"] == "Never":
                break
            self.is_deleted.wait(1)
        self._report_status("Failed" if any(self.exit_statuses[-1:]) else "Succeeded")
        run_program("ip", "netns", "delete", name)
        self.is_deleted.wait()
        options = {"gracePeriodSeconds": 0, "preconditions": {"uid": self.uid}}
        self._control_plane.send_request("DELETE", f"{PODS}/{self.name}", options)

    def _run_container(self):
        with self._log_path.open("a") as log:
            process = subprocess.Popen(self._make_argv(self._container), stdout=log, stderr=log)
        while process.poll() is None and not self.is_deleted.wait(POLL_INTERVAL_S):
            self._report_status("Running", self._check_readiness())
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(self._spec["terminationGracePeriodSeconds"])
        process.kill()
        return process.wait()

    def _check_readiness(self):
        ports = {port["name"]: port["containerPort"] for port in self._container.get("ports", [])}
        for name in ["startupProbe", "readinessProbe"]:
            if probe := self._container.get(name, {}).get("httpGet"):
                url = f"{probe['scheme']}://{self._address}:{ports[probe['port']]}{probe['path']}"
                try:
                    requests.get(url, verify=False, timeout=10).raise_for_status()
                except requests.RequestException:
                    return False
        return True

    def _report_status(self, phase, is_ready=False):
        if (phase, is_ready) == self._status:
            return
        self._status = phase, is_ready
        condition = {"type": "Ready", "status": str(is_ready)}
        condition["lastTransitionTime"] = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        status = {"phase": phase, "podIP": self._address, "conditions": [condition]}
        body = {"metadata": {"uid": self.uid}, "status": status}
        self._control_plane.send_request("PATCH", f"{PODS}/{self.name}/status", body)

    def _make_volume(self, volume):
        def call_api(method, path, body=None):
            return self._control_plane.call_api(method, f"namespaces/default/{path}", body)

        files, name = {}, f"{self.uid}-{volume['name']}"
        if claim := volume.get("persistentVolumeClaim"):
            name = call_api("GET", f"persistentvolumeclaims/{claim['claimName']}")["metadata"][
                "uid"
            ]
        elif secret := volume.get("secret"):
            data = call_api("GET", f"secrets/{secret['secretName']}")["data"]
            files = {key: base64.b64decode(value) for key, value in data.items()}
        elif "projected" in volume:
            path = f"serviceaccounts/{self._spec['serviceAccountName']}/token"
            files["token"] = call_api("POST", path, {"spec": {}})["status"]["token"].encode()
            files["ca.crt"] = self._control_plane.authority.read_bytes()
        directory = self._control_plane.directory / "volumes" / name
        directory.mkdir(parents=True, exist_ok=True)
        shutil.chown(directory, group=self._spec["securityContext"]["fsGroup"])
        directory.chmod(0o2770)
        for key, content in files.items():
            (directory / key).write_bytes(content)
            (directory / key).chmod(volume.get("secret", {}).get("defaultMode", 0o644))
        return directory

    def _make_argv(self, container):
        variables = dict(text.split("=", 1) for text in IMAGE_CONFIG["Env"])
        variables |= {"KUBERNETES_SERVICE_HOST": HOST_ADDRESS, "KUBERNETES_SERVICE_PORT": API_PORT}
        fields = {"metadata.name": self.name, "spec.nodeName": self._spec["nodeName"]}

        def expand_text(text):
            return re.sub(r"\$\((\w+)\)", lambda match: variables.get(match[1], match[0]), text)

        for entry in container.get("env", []):
            source = entry.get("valueFrom")
            variables[entry["name"]] = (
                fields[source["fieldRef"]["fieldPath"]] if source else expand_text(entry["value"])
            )
        mounts = {path: path for path in ["/dev", "/proc", "/sys", "/etc/resolv.conf"]}
        for mount in container["volumeMounts"]:
            # /var/run is an absolute link, which would lead out of the image.
            path = mount["mountPath"].replace("/var/run/", "/run/")
            (IMAGE_ROOT / path[1:]).mkdir(parents=True, exist_ok=True)
            mounts[path] = self._volumes[mount["name"]]
        argv = [*container.get("command", IMAGE_CONFIG["Entrypoint"]), *container.get("args", [])]
        commands = [
            ["mount", "--bind", "-o", "ro", IMAGE_ROOT, IMAGE_ROOT],
            *(
                ["mount", "--rbind", source, f"{IMAGE_ROOT}{path}"]
                for path, source in mounts.items()
            ),
            [
                *["exec", "chroot", f"--userspec={IMAGE_CONFIG['User']}", IMAGE_ROOT],
                *["env", "-i", f"--chdir={IMAGE_CONFIG['WorkingDir']}"],
                *(f"{name}={value}" for name, value in variables.items()),
                *map(expand_text, argv),
            ],
        ]
        script = " && ".join(shlex.join(map(str, command)) for command in commands)
        # `ip netns exec` also gives the process a mount namespace of its own.
        return ["ip", "netns", "exec", self._namespace, "sh", "-c", script]


class Kubelet:
    """Runs the pods of the namespace `default`, on two nodes in each of three zones."""

    def __init__(self, control_plane):
        self._control_plane = control_plane
        self._is_stopping = threading.Event()
        self._thread = threading.Thread(target=self._follow_pods)
        self.pods = {}

    def __enter__(self):
        for zone, index in itertools.product("abc", range(2)):
            name = f"node-{zone}{index}"
            labels = {"topology.kubernetes.io/zone": zone, "kubernetes.io/hostname": name}
            status = {"allocatable": {"cpu": "16", "memory": "64Gi", "pods": "100"}}
            node = {"metadata": {"name": name, "labels": labels}, "status": status}
            self._control_plane.call_api("POST", "nodes", node)
        self._thread.start()
        return self

    def __exit__(self, *exception):
        self._is_stopping.set()
        self._thread.join()
        for pod in self.pods.values():
            pod.is_deleted.set()
        for pod in self.pods.values():
            pod.thread.join()

    def find_pod(self, name):
        return [pod for pod in self.pods.values() if pod.name == name][-1]

    def _follow_pods(self):
        while not self._is_stopping.wait(POLL_INTERVAL_S):
            self._provision_volumes()
            for manifest in self._control_plane.list_objects(PODS):
                uid = manifest["metadata"]["uid"]
                if uid not in self.pods and "nodeName" in manifest["spec"]:
                    self.pods[uid] = Pod(self._control_plane, manifest, len(self.pods) + 1)
                    self.pods[uid].thread.start()
                if uid in self.pods and "deletionTimestamp" in manifest["metadata"]:
                    self.pods[uid].is_deleted.set()

    def _provision_volumes(self):
        for claim in self._control_plane.list_objects("persistentvolumeclaims"):
            if claim["status"]["phase"] != "Pending":
                continue
            reference = {key: claim["metadata"][key] for key in ["name", "namespace", "uid"]}
            spec = {
                "claimRef": reference,
                "accessModes": claim["spec"]["accessModes"],
                "capacity": claim["spec"]["resources"]["requests"],
                "hostPath": {"path": str(self._control_plane.directory)},
            }
            volume = {"metadata": {"name": reference["uid"]}, "spec": spec}
            self._control_plane.send_request("POST", "persistentvolumes", volume)

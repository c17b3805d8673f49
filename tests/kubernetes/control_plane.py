"""Kubernetes' API server, controller manager and scheduler, in a private network namespace."""

import contextlib
import json
import secrets
import subprocess

import requests
from harness import wait_until

HOST_ADDRESS = "10.244.0.1"
API_PORT = 6443
# The controllers of nodes are left out, since no real kubelet renews their leases.
CONTROLLERS = (
    "statefulset,deployment,replicaset,job,disruption,endpointslice,garbagecollector,"
    "serviceaccount,root-ca-cert-publisher,persistentvolume-binder,pvc-protection"
)


def run_program(*argv, **options):
    result = subprocess.run(list(map(str, argv)), capture_output=True, text=True, **options)
    assert result.returncode == 0, f"{argv}:\n{result.stdout}{result.stderr}"
    return result.stdout


class ControlPlane(contextlib.ExitStack):
    def __init__(self, directory):
        super().__init__()
        self.directory = directory
        self.kubeconfig = directory / "kubeconfig"
        self._url = f"https://{HOST_ADDRESS}:{API_PORT}"
        self._token = secrets.token_hex(16)
        self.authority = directory / "certificates/apiserver.crt"

    def start_programs(self):
        run_program("ip", "link", "set", "lo", "up")
        # Without an address of its own, a bridge takes that of a pod, and changes it with the pods.
        run_program(
            "ip", "link", "add", "pods", "up", "address", "02:00:00:00:00:01", "type", "bridge"
        )
        run_program("ip", "address", "add", f"{HOST_ADDRESS}/16", "dev", "pods")
        key, tokens = self.directory / "accounts.key", self.directory / "tokens.csv"
        run_program("openssl", "genrsa", "-out", key, "2048")
        tokens.write_text(f"{self._token},admin,admin,system:masters\n")
        self._start_program("etcd", f"--data-dir={self.directory}/etcd", "--unsafe-no-fsync")
        self._start_program(
            "kube-apiserver",
            "--etcd-servers=http://127.0.0.1:2379",
            f"--advertise-address={HOST_ADDRESS}",
            f"--cert-dir={self.authority.parent}",
            f"--token-auth-file={tokens}",
            "--authorization-mode=RBAC",
            "--disable-admission-plugins=TaintNodesByCondition",
            "--service-cluster-ip-range=10.244.1.0/24",
            f"--service-account-issuer={self._url}",
            f"--service-account-key-file={key}",
            f"--service-account-signing-key-file={key}",
        )
        wait_until(self._is_ready, "the API server", timeout_s=180)
        cluster = {"server": self._url, "certificate-authority": str(self.authority)}
        configuration = {
            "clusters": [{"name": "test", "cluster": cluster}],
            "users": [{"name": "admin", "user": {"token": self._token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "admin"}}],
            "current-context": "test",
        }
        self.kubeconfig.write_text(json.dumps(configuration))
        flags = [f"--kubeconfig={self.kubeconfig}", "--leader-elect=false", "--secure-port=0"]
        self._start_program("kube-scheduler", *flags)
        self._start_program("kube-controller-manager", *flags, f"--controllers={CONTROLLERS}")

    def send_request(self, method, path, body=None):
        """path is below /api/v1, unless it starts with a slash."""
        headers = {"Authorization": f"Bearer {self._token}"}
        if method == "PATCH":
            headers["Content-Type"] = "application/strategic-merge-patch+json"
        url = self._url + (path if path.startswith("/") else f"/api/v1/{path}")
        return requests.request(method, url, json=body, headers=headers, verify=self.authority)

    def call_api(self, method, path, body=None):
        response = self.send_request(method, path, body)
        assert response.ok, response.text
        return response.json()

    def list_objects(self, path):
        return self.call_api("GET", path)["items"]

    def _is_ready(self):
        with contextlib.suppress(OSError):
            return self.send_request("GET", "/readyz").ok

    def _start_program(self, *argv):
        with (self.directory / f"{argv[0]}.log").open("w") as log:
            process = self.enter_context(subprocess.Popen(argv, stdout=log, stderr=log))
        self.callback(process.kill)

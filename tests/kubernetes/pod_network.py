"""Stand-ins for the cluster's DNS and kube-proxy, which follow the EndpointSlices."""

import contextlib
import random
import threading

from control_plane import HOST_ADDRESS, run_program
from harness.proxies import DnsServer, TcpBalancer, serve_in_background

DOMAIN = "default.svc.cluster.local"


class ClusterDns(DnsServer):
    def __init__(self):
        super().__init__(None, (HOST_ADDRESS, 53))
        self.hosts_by_name = {}

    def find_host(self, name):
        return self.hosts_by_name.get(name)


class ServiceProxy(TcpBalancer):
    def __init__(self, listen_address):
        super().__init__([], listen_address)
        self.hosts = []

    def choose_backend(self):
        if not self.hosts:
            raise ConnectionRefusedError
        return random.choice(self.hosts), self.server_address[1]


@contextlib.contextmanager
def run_pod_network(control_plane):
    def follow_endpoints():
        proxies = {}
        while not is_stopping.wait(0.3):
            slices = control_plane.list_objects("/apis/discovery.k8s.io/v1/endpointslices")
            hosts_by_name = {}
            for service in control_plane.list_objects("namespaces/default/services"):
                name, address = service["metadata"]["name"], service["spec"]["clusterIP"]
                endpoints = [
                    endpoint
                    for entry in slices
                    if entry["metadata"]["labels"]["kubernetes.io/service-name"] == name
                    for endpoint in entry["endpoints"] or []
                    if endpoint["conditions"]["ready"]
                ]
                for endpoint in endpoints:
                    if hostname := endpoint.get("hostname"):
                        hosts_by_name[f"{hostname}.{name}.{DOMAIN}"] = endpoint["addresses"][0]
                if address == "None":
                    continue
                hosts_by_name[f"{name}.{DOMAIN}"] = address
                if name not in proxies:
                    run_program("ip", "address", "add", address, "dev", "pods")
                    proxies[name] = ServiceProxy((address, service["spec"]["ports"][0]["port"]))
                    stack.enter_context(serve_in_background(proxies[name]))
                proxies[name].hosts = [endpoint["addresses"][0] for endpoint in endpoints]
            dns_server.hosts_by_name = hosts_by_name

    is_stopping = threading.Event()
    resolver_path = control_plane.directory / "resolv.conf"
    resolver_path.write_text(f"nameserver {HOST_ADDRESS}\n")
    resolver_path.chmod(0o644)
    run_program("mount", "--bind", resolver_path, "/etc/resolv.conf")
    with contextlib.ExitStack() as stack:
        dns_server = stack.enter_context(serve_in_background(ClusterDns()))
        thread = threading.Thread(target=follow_endpoints)
        thread.start()
        stack.callback(thread.join)
        stack.callback(is_stopping.set)
        yield

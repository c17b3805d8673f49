"""Listening addresses, TLS, tokens, and names that look like paths."""

import contextlib
import socket
import ssl
from pathlib import Path

import pytest
from harness import SearchError, Store, check_answer, make_catalog, make_queries, run_lockstep
from harness.credentials import Credentials
from harness.search import call_search_service, make_request, search_over_grpc, search_over_http
from harness.servers import reserve_address
from harness.write_calls import send_write
from lockstep.v1 import search_pb2

QUERY = make_queries(1)[0]
TCP_LISTEN_STATE = "0A"
# 127.0.0.1 in /proc/net/tcp, and its IPv4-mapped form in /proc/net/tcp6.
LOOPBACK_HOSTS = {"0100007F", "0000000000000000FFFF00000100007F"}


@pytest.fixture(scope="module")
def secure_cluster(start_module_cluster, credentials):
    cluster = start_module_cluster(
        credentials=credentials, etcd_members=3, enable_fault_injection=True
    )
    cluster.store.build_version("v1", make_catalog())
    cluster.run_command("rollout", "v1")
    return cluster


@pytest.fixture(scope="module")
def foreign_credentials(tmp_path_factory):
    return Credentials(tmp_path_factory.mktemp("foreign"))


def list_listeners(process):
    """Returns the hexadecimal host and the port of each TCP listener of process."""
    sockets = set()
    for descriptor in Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            sockets.add(str(descriptor.readlink()))
    rows = [
        line.split()
        for table in Path(f"/proc/{process.pid}/net").glob("tcp*")
        for line in table.read_text().splitlines()[1:]
    ]
    addresses = [
        row[1].split(":")
        for row in rows
        if row[3] == TCP_LISTEN_STATE and f"socket:[{row[9]}]" in sockets
    ]
    return [(host, int(port, 16)) for host, port in addresses]


def is_client_accepted(port, credentials, client_credentials):
    context = ssl.create_default_context(cafile=credentials.authority)
    # Under TLS 1.3 the client's handshake ends before the server has judged its certificate.
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.set_alpn_protocols(["h2", "http/1.1"])
    if client_credentials:
        context.load_cert_chain(client_credentials.certificate, client_credentials.key)
    with socket.create_connection(("127.0.0.1", port), timeout=30) as connection:
        try:
            context.wrap_socket(connection, server_hostname="127.0.0.1").close()
        except (ssl.SSLError, ConnectionError):
            return False
    return True


def test_every_listener_is_on_loopback_by_default(start_cluster):
    for process in start_cluster().processes.values():
        hosts = {host for host, _ in list_listeners(process)}
        assert hosts and hosts <= LOOPBACK_HOSTS, process


@pytest.mark.parametrize("role", ["node", "router", "controller"])
@pytest.mark.parametrize("omitted_flag", ["--", "--tls", "--search-token", "--admin-token"])
def test_other_hosts_require_tls_and_both_tokens(role, omitted_flag, credentials, tmp_path):
    flags = [flag for flag in credentials.list_server_flags() if not flag.startswith(omitted_flag)]
    with reserve_address() as etcd_address:
        flags += ["--data-directory=data", "--store=store", f"--etcd-endpoints={etcd_address}"]
        result = run_lockstep(
            role, "--listen-host=0.0.0.0", *flags, cwd=tmp_path, expected_status=1, timeout_s=20
        )
    assert "--insecure" in result.stderr


@pytest.mark.parametrize("search", [search_over_grpc, search_over_http])
def test_search_requires_the_search_token(secure_cluster, credentials, search):
    router, request = secure_cluster.routers[0], make_request(QUERY)
    answer = search(router, request, credentials.search_token)
    check_answer(answer, secure_cluster.store.versions["v1"], QUERY, 10)
    for token in [None, credentials.search_token[:-1], credentials.admin_token]:
        with pytest.raises(SearchError, match="UNAUTHENTICATED"):
            search(router, request, token)


def test_write_token_allows_writes_and_nothing_else(secure_cluster, credentials):
    router, request = secure_cluster.routers[0], {"changes": [{"delete": {"id": "999999"}}]}
    for transport in ["grpc", "http"]:
        assert send_write(router, request, transport, credentials.write_token).log_position > 0
        for token in [None, credentials.search_token, credentials.admin_token]:
            with pytest.raises(SearchError, match="UNAUTHENTICATED"):
                send_write(router, request, transport, token)
    for search in [search_over_grpc, search_over_http]:
        with pytest.raises(SearchError, match="UNAUTHENTICATED"):
            search(router, make_request(QUERY), credentials.write_token)
    flags = [f"--cluster={secure_cluster.cluster_file}", f"--tls-ca={credentials.authority}"]
    flags += [f"--admin-token-file={credentials.write_token_file}"]
    assert "token" in run_lockstep("status", *flags, expected_status=1).stderr


def test_epoch_and_fault_injection_require_tokens(secure_cluster, credentials):
    assert secure_cluster.routers[0].request_http("GET", "/v1/epoch").status_code == 401
    assert secure_cluster.get_epoch()["epoch"] == "1"
    router = secure_cluster.routers[0]
    assert router.request_http("POST", "/v1/get_items", json={"ids": [1]}).status_code == 401
    with pytest.raises(SearchError, match="UNAUTHENTICATED"):
        call_search_service(router, "GetItems", search_pb2.GetItemsRequest(ids=["1"]))
    node = secure_cluster.nodes[0]
    response = node.request_http("POST", "/v1/faults", token=credentials.search_token, json={})
    assert response.status_code == 401
    node.inject_faults()


@pytest.mark.parametrize("command", ["status", "retire", "blocklist add 1", "drain-node node-0"])
def test_admin_commands_require_the_admin_token(secure_cluster, credentials, command):
    flags = [f"--cluster={secure_cluster.cluster_file}", f"--tls-ca={credentials.authority}"]
    for token_flags in [[], [f"--admin-token-file={credentials.search_token_file}"]]:
        result = run_lockstep(*command.split(), *flags, *token_flags, expected_status=1)
        assert "token" in result.stderr


def test_clients_verify_the_server(secure_cluster, credentials, foreign_credentials):
    flags = [f"--cluster={secure_cluster.cluster_file}", "--controller-timeout=100ms"]
    flags += [f"--admin-token-file={credentials.admin_token_file}"]
    run_lockstep("status", *flags, f"--tls-ca={credentials.authority}")
    run_lockstep("status", *flags, f"--tls-ca={foreign_credentials.authority}", expected_status=1)
    run_lockstep("status", *flags, expected_status=1)


@pytest.mark.parametrize("name", ["node-0", "router-0", "etcd-0"])
def test_internal_ports_require_a_certificate_of_the_cluster(
    secure_cluster, credentials, foreign_credentials, name
):
    process = secure_cluster.processes[name]
    public_addresses = [process.http_address] + [process.grpc_address] * (process.role == "router")
    ports = {port for _, port in list_listeners(process)}
    internal_ports = [port for port in ports if f"127.0.0.1:{port}" not in public_addresses]
    assert internal_ports
    for port in internal_ports:
        assert is_client_accepted(port, credentials, credentials)
        assert not is_client_accepted(port, credentials, None)
        assert not is_client_accepted(port, credentials, foreign_credentials)


def test_tokens_appear_in_no_argv_log_or_metric(secure_cluster, credentials):
    texts = [path.read_text() for path in secure_cluster.directory.glob("*.json")]
    for process in secure_cluster.processes.values():
        texts += [process.read_log(), process.request_http("GET", "/metrics").text]
    for token in [credentials.search_token, credentials.write_token, credentials.admin_token]:
        assert not any(token in text for text in texts)


def test_resumed_cluster_keeps_its_credentials(start_cluster, credentials):
    cluster = start_cluster(credentials=credentials)
    cluster.stop()
    cluster.credentials = None
    cluster.start()
    cluster.run_command("status", *credentials.list_client_flags())
    result = cluster.run_command("status", f"--tls-ca={credentials.authority}", expected_status=1)
    assert "token" in result.stderr


def test_version_names_cannot_leave_the_store(start_cluster, tmp_path, monkeypatch):
    parent = tmp_path / "a/b/c"
    store = Store(parent / "store")
    cluster = start_cluster(store)
    monkeypatch.chdir(parent)
    for name in ["..", "../../escaped", "/proc/self/cwd/absolute", "%2e%2e%2f", "a\\..\\b"]:
        version = store.build_version(name, make_catalog(100))
        cluster.run_command("rollout", name, "--retain=0s", "--wait-for=complete")
        check_answer(cluster.search(QUERY), version, QUERY, 10)
    outside_files = [path for path in (tmp_path / "a").rglob("*") if path.is_file()]
    assert [path for path in outside_files if not path.is_relative_to(store.path)] == []
    assert [path.is_file() for path in (store.path / "manifests").iterdir()] == [True] * 5

    Store(parent / "other").build_version("v1", make_catalog(100))
    cluster.run_command("rollout", "../../other/manifests/v1", expected_status=1)

"""Certificates that other processes would refuse, and the replacement of the authority."""

import shutil

import pytest
from harness import check_answer, make_catalog, make_queries, run_lockstep, wait_until
from harness.credentials import Credentials
from harness.servers import reserve_address


def start_refused_process(role, credentials, directory):
    with reserve_address() as etcd_address:
        flags = ["--data-directory=data", "--store=store", f"--etcd-endpoints={etcd_address}"]
        flags += credentials.list_server_flags()
        return run_lockstep(role, *flags, cwd=directory, expected_status=1, timeout_s=20).stderr


@pytest.mark.parametrize("role", ["server", "node", "router", "controller"])
@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"hosts": "DNS:localhost"}, "IP address mismatch"),
        ({"usages": "serverAuth"}, "certificate purpose"),
        ({"usages": "clientAuth"}, "certificate purpose"),
    ],
)
def test_unusable_certificate_stops_the_start(role, options, cause, tmp_path):
    credentials = Credentials(tmp_path / "credentials")
    credentials.issue_certificate(**options)
    message = start_refused_process(role, credentials, tmp_path)
    assert cause in message and "--advertise-host 127.0.0.1" in message


def test_certificate_of_another_authority_stops_the_start(tmp_path):
    credentials = Credentials(tmp_path / "credentials")
    shutil.copy(Credentials(tmp_path / "other").authority, credentials.authority)
    assert "other processes would refuse" in start_refused_process("node", credentials, tmp_path)


@pytest.mark.slow
def test_authority_is_replaced_in_three_rolling_restarts(store, start_cluster, tmp_path):
    old, new = Credentials(tmp_path / "old"), Credentials(tmp_path / "new")
    query = make_queries(1)[0]
    store.build_version("v1", make_catalog())
    cluster = start_cluster(credentials=old, servers=2, replicas=2, min_replicas=1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    secrets = cluster.directory / "secrets"

    def restart_each_process(authorities, blocked_id):
        for path in [secrets / "ca.pem", old.authority]:
            path.write_bytes(authorities)
        for process in cluster.processes.values():
            process.terminate()
            process.restart()
            for router in cluster.routers:
                answer = wait_until(lambda router=router: cluster.try_search(query, 10, router))
                check_answer(answer, store.versions["v1"], query, 10)
        cluster.run_command("blocklist", "add", blocked_id)

    both_authorities = old.authority.read_bytes() + new.authority.read_bytes()
    restart_each_process(both_authorities, 10**9)
    shutil.copy(new.certificate, secrets / "certificate.pem")
    shutil.copy(new.key, secrets / "key.pem")
    restart_each_process(both_authorities, 10**9 + 1)
    restart_each_process(new.authority.read_bytes(), 10**9 + 2)

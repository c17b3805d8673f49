"""`lockstep etcd` keeps an intact member, and replaces several lost ones."""

import contextlib
import http.server
import shutil
import threading
import urllib.parse

import pytest
import requests
from harness import wait_until
from harness.etcd import get_flag, run_etcdctl


def list_member_ids(member):
    return {
        line.split(", ")[0] for line in run_etcdctl(member, "member", "list").stdout.splitlines()
    }


@pytest.mark.parametrize("separator", ["=", " "])
def test_member_with_a_separate_log_keeps_its_id(start_cluster, tmp_path, separator):
    member, *others = start_cluster(etcd_members=3).etcd_members
    member_ids = list_member_ids(member)
    member.kill()
    log_path = tmp_path / "wal"
    member.argv += [f"--wal-dir={log_path}"] if separator == "=" else ["--wal-dir", str(log_path)]
    with pytest.raises(AssertionError, match="move it to --wal-dir"):
        member.restart()
    (member.data_directory / "member/wal").rename(log_path)
    member.restart()
    assert list_member_ids(others[0]) == member_ids

    member.erase_data()
    with pytest.raises(AssertionError, match="is empty; mount it"):
        member.restart()
    shutil.rmtree(log_path)
    member.restart()
    assert len(list_member_ids(member) - member_ids) == 1


@pytest.mark.slow
def test_two_of_five_members_lost_their_disks(start_cluster):
    members = start_cluster(etcd_members=5).etcd_members
    old_ids = list_member_ids(members[0])
    run_etcdctl(members[0], "put", "key", "value")
    for member in members[3:]:
        member.erase_data()
    for member in members[3:]:
        member.restart(wait_until_ready=False)
    wait_until(lambda: all(member.is_ready() for member in members), "etcd", timeout_s=120)
    new_ids = list_member_ids(members[4])
    assert (len(new_ids), len(new_ids - old_ids)) == (5, 2)
    assert run_etcdctl(members[4], "get", "key").stdout.split() == ["key", "value"]


def get_peer_url(member):
    return get_flag(member, "listen-peer-urls").partition("=")[2]


def read_peer_path(member, path):
    with contextlib.suppress(requests.ConnectionError, requests.Timeout):
        response = requests.get(get_peer_url(member) + path, timeout=5, proxies={"http": ""})
        return response.text if response.ok else None
    return None


@pytest.mark.slow
def test_emptied_members_form_a_cluster_although_one_restarts(start_cluster):
    members = first, stalled, restarted = start_cluster(etcd_members=3).etcd_members
    for member in members:
        member.erase_data()
    state = b"waiting"

    class StateHandler(http.server.BaseHTTPRequestHandler):
        """Mocks the third member before its restart, so that the test sets the order of events."""

        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(state)

    url = urllib.parse.urlsplit(get_peer_url(restarted))
    # The paused member may hold a connection without a request.
    with http.server.ThreadingHTTPServer((url.hostname, url.port), StateHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for member in (first, stalled):
            member.restart(wait_until_ready=False)
        path = "/lockstep/bootstrap-state"
        wait_until(lambda: read_peer_path(first, path) == read_peer_path(stalled, path) == "ready")
        stalled.pause()
        state = b"ready"
        wait_until(lambda: read_peer_path(first, "/members"), "the first member to run etcd")
        server.shutdown()
    restarted.restart(wait_until_ready=False)
    wait_until(lambda: read_peer_path(restarted, path) == "waiting")
    stalled.resume()
    wait_until(lambda: all(member.is_ready() for member in members), "etcd", timeout_s=120)

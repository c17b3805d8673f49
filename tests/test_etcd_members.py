"""`lockstep etcd` keeps an intact member, and replaces several lost ones."""

import shutil

import pytest
from harness import wait_until
from harness.etcd import run_etcdctl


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

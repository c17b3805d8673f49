"""Two models serve the same items from one cluster."""

import json
import re

import grpc
import lockstep
import pytest
from harness import (
    BackgroundLoad,
    SearchError,
    check_answer,
    make_catalog,
    make_queries,
    wait_until,
)
from harness.admin import call_admin_service
from harness.backups import ClusterBackup
from harness.item_model import (
    QUERY,
    SHARD_COUNT,
    SPACES,
    list_items,
    make_add_vector,
    make_delete,
    make_item_model,
    make_put,
    make_update,
)
from harness.recovery import wait_for_problem
from lockstep.v1 import admin_pb2

SPACE_A, SPACE_B = SPACES


def list_roles(cluster):
    """Returns the names of the active, previous and next version of each alias."""
    return {
        alias["alias"]: [
            (alias[role] or {}).get("version") for role in ("active", "previous", "next")
        ]
        for alias in json.loads(cluster.run_command("alias", "list", "--json").stdout)
    }


def start_two_aliases(store, start_cluster, model, export_flags=None, **cluster_flags):
    """`default` serves a1 and `trial` serves b1. a2 and b2 are in the store."""
    for name, space in [("a1", SPACE_A), ("a2", SPACE_A), ("b1", SPACE_B), ("b2", SPACE_B)]:
        model.build_export(store, name, space, **(export_flags or {}))
        model.apply_changes([make_update(next(iter(model.items)), price=float(ord(name[1])))])
    cluster = start_cluster(servers=3, **cluster_flags)
    cluster.run_command("rollout", "a1")
    cluster.run_command("rollout", "b1", "--alias=trial")
    model.write_changes(cluster, make_update(next(iter(model.items)), price=2.5))
    return cluster


def check_both_aliases(model, cluster, default_version, trial_version):
    model.check_cluster(cluster, default_version, SPACE_A)
    model.check_cluster(cluster, trial_version, SPACE_B)


def test_job_with_a_refused_rollout_withdraws_no_version_of_another_alias(store, start_cluster):
    cluster = start_two_aliases(store, start_cluster, make_item_model())
    cluster.run_command("rollout", "b2", "--alias=trial")
    for _ in range(2):
        cluster.run_command("rollout", "b2", expected_status=1)
        result = cluster.run_command("rollback", "--from=b2", expected_status=1)
        assert "from alias trial" in result.stderr
        assert list_roles(cluster)["trial"][0] == "b2"
    cluster.run_command("rollback", "--from=b2")
    assert list_roles(cluster)["trial"][0] == "b1"


def test_each_alias_is_fresh_and_has_its_own_rollouts(store, start_cluster):
    model = make_item_model(has_string_ids=True)
    assignment = {item_id: row % SHARD_COUNT for row, item_id in enumerate(model.items)}
    cluster = start_two_aliases(store, start_cluster, model, {"assignment": assignment})
    model.write_changes(cluster, make_put("new", 5000, SPACES), make_delete("SKU-1"))
    check_both_aliases(model, cluster, "a1", "b1")

    cluster.run_command("rollout", "b2", "--alias=trial", "--hold")
    cluster.run_command("rollout", "a2")
    assert list_roles(cluster) == {"default": ["a2", "a1", None], "trial": ["b1", None, "b2"]}
    status, epoch_info = cluster.get_status(), cluster.get_epoch()
    assert (status["epoch"], status["active"]["version"], status["next"]) == (3, "a2", None)
    assert epoch_info["active"]["version"] == "a2" and epoch_info["next"] is None
    assert epoch_info["aliases"][1]["next"]["version"] == "b2"
    assert re.search(r"^alias +trial\nactive +b1 ", cluster.run_command("status").stdout, re.M)
    comparison = json.loads(cluster.run_command("compare", "--json").stdout)
    assert (comparison["active"]["version"], comparison["candidate"]["version"]) == ("b1", "b2")

    model.write_changes(cluster, make_put("only-a", 5001, [SPACE_A]))
    assert cluster.run_command("missing-vectors", "--space", SPACE_B).stdout == "only-a\n"
    check_both_aliases(model, cluster, "a2", "b1")
    model.write_changes(cluster, make_add_vector("only-a", 5001, SPACE_B))
    cluster.run_command("activate", "b2")
    cluster.run_command("blocklist", "add", "SKU-2")
    del model.items["SKU-2"]
    check_both_aliases(model, cluster, "a2", "b2")

    cluster.run_command("retire", "--alias=trial")
    assert list_roles(cluster) == {"default": ["a2", "a1", None], "trial": ["b2", None, None]}
    cluster.run_command("gc", f"--store={store.uri}", "--min-age=0s")
    cluster.run_command("rollback", "--from=b2")
    check_both_aliases(model, cluster, "a2", "b1")
    history = json.loads(cluster.run_command("history", "--json").stdout)
    assert [entry["alias"] for entry in history] == [
        "default",
        "trial",
        "default",
        "trial",
        "trial",
    ]

    cluster.run_command("alias", "delete", "trial")
    assert list(list_roles(cluster)) == ["default"]
    for router in cluster.routers:
        with pytest.raises(SearchError, match="FAILED_PRECONDITION"):
            list_items(router, SPACE_B)
    cluster.run_command("gc", f"--store={store.uri}", "--min-age=0s")
    assert sorted(path.stem for path in (store.path / "manifests").iterdir()) == ["a1", "a2"]
    model.check_cluster(cluster, "a2", SPACE_A)


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    """Only `trial` has a version. It has the segments of a1, which is in the store."""
    cluster = start_module_cluster(servers=3)
    catalogs = {
        "a1": make_catalog(space=SPACE_A),
        "b1": make_catalog(space=SPACE_B),
        "b2": make_catalog(space=SPACE_B).perturb_shards([0]),
        "truncated": make_catalog(300, space=SPACE_B),
    }
    for name, catalog in catalogs.items():
        cluster.store.build_version(name, catalog, log_position=0)
    cluster.run_command("rollout", "b1", "--alias=trial")
    return cluster


def test_aliases_with_equal_vectors_keep_their_own_written_rows(shared_cluster):
    cluster, query = shared_cluster, make_queries(1)[0]
    check_answer(cluster.search(query, space=SPACE_B), cluster.store.versions["b1"], query, 10)
    with pytest.raises(SearchError, match='alias "default" has no active version'):
        cluster.search(item_id=1)
    cluster.run_command("rollout", "a1")
    for space in SPACES:
        cluster.run_command("space", "create", space, "--dimension=32", "--unverified")
    vectors = {SPACE_A: 100 * query, SPACE_B: -100 * query}
    with lockstep.WriteClient([cluster.routers[0].grpc_address]) as writer:
        writer.write([lockstep.Put(7, vectors=vectors)], wait_until_visible=True)
        assert cluster.search(query, space=SPACE_A).ids[0] == 7
        assert 7 not in cluster.search(query, space=SPACE_B).ids
        assert cluster.search(-query, space=SPACE_B).ids[0] == 7


def test_python_and_the_cli_select_an_alias(shared_cluster, create_client):
    cluster, query = shared_cluster, make_queries(1)[0]
    cluster.run_command("rollout", "a1")
    routers = lockstep.read_router_addresses(cluster.cluster_file)
    client = create_client(lockstep.Client, lockstep.AsyncClient, routers)
    encoders = dict.fromkeys(SPACES, lambda _: query)
    assert client.search(query, 5, space=SPACE_B).version == "b1"
    assert client.search_similar(1, 5).version == "a1"
    assert client.search_similar(1, 5, alias="trial").version == "b1"
    assert client.encode_and_search("", 5, encoders=encoders).version == "a1"
    assert client.encode_and_search("", 5, encoders=encoders, alias="trial").version == "b1"
    assert client.encode_and_search("", 5, encoders={SPACE_B: lambda _: query}).version == "b1"
    assert client.get_epoch().aliases["trial"].active.space == SPACE_B
    for transport in ["grpc", "http"]:
        vectors = dict.fromkeys(SPACES, query)
        assert cluster.search(vectors, transport=transport, alias="trial").version == "b1"
    output = cluster.run_command("search", "--item-id=1", "--alias=trial", "--json").stdout
    assert json.loads(output)["version"] == "b1"


def test_python_administers_an_alias(shared_cluster, create_client):
    controllers = lockstep.read_controller_addresses(shared_cluster.cluster_file)
    admin = create_client(lockstep.AdminClient, lockstep.AsyncAdminClient, controllers)
    for name in ["c1", "c2"]:
        if name not in shared_cluster.store.versions:
            shared_cluster.store.build_version(
                name, make_catalog(seed=1, space=name), log_position=0
            )
    options = {"alias": "third", "max_missing_vectors": 1}
    assert not admin.plan_rollout("c1", alias="third").content_checks
    assert admin.roll_out("c1", **options).alias == "third"
    admin.roll_out("c2", **options)
    admin.retire_previous_version(alias="third")
    (third,) = [entry for entry in admin.list_aliases() if entry.alias == "third"]
    assert (third.active.version, third.previous.version) == ("c2", "")
    admin.delete_alias("third")
    with pytest.raises(lockstep.NotFoundError, match="third"):
        admin.delete_alias("third")


def test_refusals_name_their_cause(shared_cluster):
    for command, exit_status, message in [
        ("rollout b2", 1, "belongs to alias trial"),
        ("rollout truncated --alias=trial", 1, "lost_items"),
        ("rollout b2 --alias=" + "x" * 300, 2, "alias"),
        ("retire --alias=typo", 1, 'no alias is named "typo"'),
        ("alias delete default", 1, "cannot be deleted"),
        ("alias delete", 2, "NAME"),
    ]:
        result = shared_cluster.run_command(*command.split(), expected_status=exit_status)
        assert message in result.stderr, command


def test_expected_epoch_ignores_the_activations_of_other_aliases(shared_cluster):
    cluster = shared_cluster
    epoch = cluster.get_status()["epoch"]
    cluster.run_command("rollout", "b2", "--alias=trial")

    def retire_version(alias):
        header = {"request_id": f"retire-{alias}", "expected_epoch": epoch}
        request = admin_pb2.AliasRequest(header=header, alias=alias)
        call_admin_service(cluster, "RetirePreviousVersion", request)

    retire_version("default")
    with pytest.raises(grpc.RpcError, match="expected_epoch"):
        retire_version("trial")
    cluster.run_command("rollback", "--from=b2")


def test_previous_version_in_use_delays_only_its_own_alias(store, start_cluster):
    for seed, name in enumerate(["a1", "a2", "b1", "b2"]):
        store.build_version(name, make_catalog(seed=seed, space=name))
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "a1")
    cluster.run_command("rollout", "b1", "--alias=trial")
    with BackgroundLoad(cluster, {"b1": make_queries(10)}) as load:
        flags = ["--retain=0s", "--accept-content-change"]
        cluster.run_command("rollout", "b2", "--alias=trial", *flags)
        cluster.run_command("rollout", "a2", "--wait-for=complete", *flags)
        assert list_roles(cluster) == {"default": ["a2", None, None], "trial": ["b2", "b1", None]}
    assert load.check_answers() == {"b1"}


@pytest.mark.slow
def test_aliases_survive_a_new_leader_the_loss_of_etcd_and_a_restore(store, start_cluster):
    model = make_item_model()
    cluster = start_two_aliases(store, start_cluster, model)
    backup = ClusterBackup(cluster)
    cluster.run_command("rollout", "a2", "--hold")
    cluster.run_command("rollout", "b2", "--alias=trial", "--retain=1h")
    model.write_changes(cluster, make_put(5000, 5000, SPACES))
    expected_roles = {"default": ["a1", None, "a2"], "trial": ["b2", "b1", None]}

    (controller,), (etcd,) = cluster.controllers, cluster.etcd_members
    controller.kill()
    etcd.erase_data()
    etcd.restart()
    controller.restart()
    assert list_roles(cluster) == expected_roles
    check_both_aliases(model, cluster, "a1", "b2")

    backup.restore_store()
    wait_for_problem(cluster, "restore_needed")
    cluster.run_command("restore")
    assert list_roles(cluster) == expected_roles
    cluster.run_command("activate", "a2")
    cluster.run_command("rollback", "--from=b2")
    for router in cluster.routers:
        wait_until(lambda router=router: cluster.try_search(QUERY, router=router), "an answer")
    check_both_aliases(model, cluster, "a2", "b1")

"""Only nodes confirm a takedown, and a process that cannot follow its cluster is unready."""

import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor

import lockstep
import pytest
from harness import SearchError, make_catalog, make_queries, wait_until
from harness.recovery import wait_for_live_nodes
from harness.servers import reserve_address

QUERY = make_queries(1)[0]
BUSY_EXIT_STATUS = 75


def get_readiness_text(process):
    with contextlib.suppress(OSError):
        return process.request_http("GET", "/readyz").text
    return ""


@pytest.fixture
def cluster(store, start_cluster):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(servers=3, router_flag=["--drain-delay=0s"])
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    return cluster


def start_replacement(cluster, server, directory, stack):
    """Starts a server with the name of server, new ports and an empty data directory."""
    grpc_address, http_address = (stack.enter_context(reserve_address()) for _ in range(2))
    name = f"new-{server.name}"
    flags = ("--grpc-port", "--http-port", "--query-port", "--peer-port", "--data-directory")
    argv = [flag for flag in server.argv if flag.split("=")[0] not in flags]
    argv += [f"--grpc-port={grpc_address.split(':')[1]}"]
    argv += [f"--http-port={http_address.split(':')[1]}"]
    argv += [f"--data-directory={directory / name}"]
    return cluster.add_process(name, "server", argv, directory, grpc_address, http_address)


def list_replaced_nodes(cluster):
    return [node["name"] for node in cluster.get_status()["nodes"] if "@" in node["name"]]


@pytest.mark.slow
@pytest.mark.parametrize("remedy", ["kill", "removal"])
def test_takedown_waits_for_a_paused_server_that_was_replaced(cluster, tmp_path, remedy):
    best_id = cluster.search(QUERY, 1).ids[0]
    server = cluster.servers[2]
    server.pause()
    cluster.wait_for_status(lambda status: len(status["routers"]) == 2)
    with contextlib.ExitStack() as stack:
        replacement = start_replacement(cluster, server, tmp_path, stack)
        wait_until(replacement.is_ready, "the replacement")
        wait_for_live_nodes(cluster, 3)
        result = cluster.run_command("blocklist", "add", best_id, expected_status=BUSY_EXIT_STATUS)
        (name,) = list_replaced_nodes(cluster)
        assert name.startswith(f"{server.name}@") and name in result.stderr
        cluster.controllers[0].restart()
        assert list_replaced_nodes(cluster) == [name]
        if remedy == "removal":
            cluster.run_command("remove-node", name)
        else:
            server.kill()
        cluster.run_command("blocklist", "add", best_id)
        assert best_id not in cluster.search(QUERY, 1, replacement).ids
        cluster.wait_for_status(lambda status: not status["problems"])
        server.kill()


@pytest.mark.slow
def test_replaced_server_that_stays_cut_off_returns_no_item(store, start_cluster, tmp_path):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(servers=1, replicas=1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    (server,) = cluster.servers
    best_id = cluster.search(QUERY, 1).ids[0]
    server.pause()
    wait_for_live_nodes(cluster, 0)
    with contextlib.ExitStack() as stack:
        replacement = start_replacement(cluster, server, tmp_path, stack)
        wait_until(replacement.is_ready, "the replacement")
        result = cluster.run_command("blocklist", "add", best_id, expected_status=None)
    assert result.returncode in (0, BUSY_EXIT_STATUS)
    # As behind a partition, the server resumes without a source of the log.
    for process in [*cluster.controllers, replacement]:
        process.kill()
    store.path.rename(store.path.with_name("unmounted"))
    server.resume()
    answers = [cluster.try_search(QUERY, 1, server) for _ in range(10)]
    is_returned = any(answer and best_id in answer.ids for answer in answers)
    assert result.returncode != 0 or not is_returned, "the blocked item is returned"


def test_replacement_of_a_killed_server_delays_no_takedown(cluster, tmp_path):
    cluster.servers[2].kill()
    with contextlib.ExitStack() as stack:
        replacement = start_replacement(cluster, cluster.servers[2], tmp_path, stack)
        wait_until(replacement.is_ready, "the replacement")
        cluster.run_command("blocklist", "add", 1)
        cluster.wait_for_status(lambda status: not status["problems"])


def test_orderly_restarts_on_new_addresses_delay_no_takedown(cluster, tmp_path):
    best_id, second_id = cluster.search(QUERY, 2).ids
    with contextlib.ExitStack() as stack:
        replacements = []
        for server in cluster.servers:
            server.terminate()
            replacements.append(start_replacement(cluster, server, tmp_path, stack))
            wait_until(replacements[-1].is_ready, "the replacement")
        cluster.run_command("blocklist", "add", best_id)
        for server in replacements:
            assert cluster.search(QUERY, 1, server).ids == [second_id]
        cluster.wait_for_status(lambda status: not status["problems"])


def test_stopped_server_delays_no_takedown_and_honours_it_on_its_return(cluster):
    best_id, second_id = cluster.search(QUERY, 2).ids
    server = cluster.servers[2]
    server.terminate()
    cluster.run_command("blocklist", "add", best_id)
    server.restart(wait_until_ready=False)
    assert wait_until(lambda: cluster.try_search(QUERY, 1, server), interval_s=0).ids == [second_id]


@pytest.mark.slow
def test_takedowns_that_wait_for_a_dead_server_block_no_other_command(cluster):
    # The limit of the running calls of one method.
    takedown_count = 256
    best_id, second_id = cluster.search(QUERY, 2).ids
    cluster.servers[2].kill()
    addresses = lockstep.read_controller_addresses(cluster.cluster_file)
    with lockstep.AdminClient(addresses) as admin, ThreadPoolExecutor(takedown_count) as executor:
        ids = [best_id, *range(10**6, 10**6 + 2 * takedown_count - 1)]
        takedowns = [executor.submit(admin.block_ids, [item_id]) for item_id in ids]
        while not all(takedown.done() for takedown in takedowns):
            cluster.run_command("status")
            cluster.run_command("blocklist", "list")
    assert cluster.get_status()["blocked_id_count"] == len(ids)
    assert cluster.search(QUERY, 1).ids == [second_id]


def test_server_with_the_data_directory_of_another_cluster_answers_nothing(
    store, start_cluster, tmp_path
):
    store.build_version("v1", make_catalog())
    earlier = start_cluster(servers=3, cluster_name="earlier")
    earlier.run_command("rollout", "v1", "--wait-for=complete")
    earlier.servers[0].kill()
    shutil.copytree(earlier.servers[0].data_directory, tmp_path / "earlier")
    earlier.stop()
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    server = cluster.servers[0]
    server.erase_data()
    shutil.copytree(tmp_path / "earlier", server.data_directory)
    server.restart(wait_until_ready=False)
    cluster.wait_for_status(
        lambda status: "other_cluster" in [problem["name"] for problem in status["problems"]]
    )
    wait_until(lambda: "belongs to cluster" in get_readiness_text(server), "the conflict")
    for transport in ["grpc", "http"]:
        with pytest.raises(SearchError, match="UNAVAILABLE"):
            cluster.search(QUERY, 1, server, transport)
    server.erase_data()
    server.restart()
    wait_until(lambda: cluster.try_search(QUERY, 1, server), "an answer")


def test_router_is_ready_only_with_its_version_and_a_node(store, start_cluster, tmp_path):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(routers=1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    (router,) = cluster.routers
    for process in cluster.controllers + cluster.nodes:
        process.kill()
    wait_until(lambda: "no connection to any node" in get_readiness_text(router), "no node")

    # The store still has the log.
    (store.path / "objects").rename(tmp_path / "objects")
    (store.path / "objects").mkdir()
    router.erase_data()
    router.restart(wait_until_ready=False)
    wait_until(lambda: "has not loaded version" in get_readiness_text(router), "no manifest")
    shutil.copytree(tmp_path / "objects", store.path / "objects", dirs_exist_ok=True)
    for node in cluster.nodes:
        node.restart()
    wait_until(router.is_ready, "the router to be ready")

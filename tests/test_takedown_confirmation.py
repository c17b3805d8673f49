"""Only a report confirms a takedown, and a process that cannot follow its cluster is unready."""

import contextlib
import hashlib
import os
import shutil

import pytest
from harness import Catalog, SearchError, make_catalog, make_queries, wait_until
from harness.servers import reserve_address

QUERY = make_queries(1)[0]
BUSY_EXIT_STATUS = 75


def remove_flags(process, *names):
    process.argv = [flag for flag in process.argv if flag.split("=")[0] not in names]


def get_readiness_text(process):
    with contextlib.suppress(OSError):
        return process.request_http("GET", "/readyz").text
    return ""


@pytest.mark.parametrize("index", ["exact", "ivf"])
def test_nodes_keep_string_ids_from_a_router_that_restarted_without_etcd(
    store, start_cluster, tmp_path, index
):
    catalog = make_catalog()
    (ids_path := tmp_path / "ids.txt").write_text("".join(f"sku-{row}\n" for row in catalog.ids))
    queries = make_queries(200) if index == "ivf" else None
    store.build_version(
        "v1", Catalog(catalog.vectors, None), queries, index=index, string_ids=ids_path
    )
    cluster = start_cluster(router_flag=["--drain-delay=0s"])
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    router = cluster.routers[1]

    def search_string_ids(k):
        request = {"vectors": [{"space": catalog.space, "values": QUERY.tolist()}], "k": k}
        return router.request_http("POST", "/v1/search", json=request).json()["string_ids"]

    router.terminate()
    remove_flags(router, "--etcd-endpoints")
    with reserve_address() as etcd_address:
        router.restart(f"--etcd-endpoints={etcd_address}")
        assert cluster.get_status()["missing_routers"] == []
        expected_ids = search_string_ids(23)
        # Too many for the routing table. A named pipe in the cache blocks the read of their blob.
        blocked_ids = sorted([*expected_ids[:3], *(f"sold-{row}" for row in range(5000))])
        blob = b"".join(bytes([10, len(text)]) + text.encode() for text in blocked_ids)
        os.mkfifo(router.data_directory / "blobs" / hashlib.sha256(blob).hexdigest())
        cluster.run_command("blocklist", "add", "--file=-", input="\n".join(blocked_ids))
        ids = search_string_ids(20)
        assert len(ids) == 20
        assert not set(ids).intersection(blocked_ids)
        assert index == "ivf" or ids == expected_ids[3:]
        router.kill()


@pytest.mark.slow
def test_replacement_of_a_server_does_not_confirm_for_it(store, start_cluster, tmp_path):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    server = cluster.servers[2]
    server.pause()
    cluster.wait_for_status(lambda status: status["missing_routers"])
    with reserve_address() as grpc_address, reserve_address() as http_address:
        names = ("--grpc-port", "--http-port", "--query-port", "--peer-port", "--data-directory")
        argv = [flag for flag in server.argv if flag.split("=")[0] not in names]
        argv += [f"--grpc-port={grpc_address.split(':')[1]}"]
        argv += [f"--http-port={http_address.split(':')[1]}"]
        argv += [f"--data-directory={tmp_path / 'replacement'}"]
        cluster.add_process("replacement", "server", argv, tmp_path, grpc_address, http_address)
        old_name = f"{server.name}@{server.grpc_address}"
        cluster.wait_for_status(
            lambda status: [router["name"] for router in status["missing_routers"]] == [old_name]
        )
        result = cluster.run_command("blocklist", "add", 7, expected_status=BUSY_EXIT_STATUS)
        assert f"routers {old_name} have not confirmed" in result.stderr
        server.kill()
        cluster.run_command("remove-node", old_name)
        cluster.run_command("blocklist", "add", 7)


def test_server_with_the_data_directory_of_another_cluster_answers_nothing(
    store, start_cluster, tmp_path
):
    store.build_version("v1", make_catalog())
    earlier = start_cluster(servers=3)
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

    # The store still verifies the blocklist.
    (store.path / "objects").rename(tmp_path / "objects")
    (store.path / "objects").mkdir()
    router.erase_data()
    router.restart(wait_until_ready=False)
    wait_until(lambda: "has not loaded version" in get_readiness_text(router), "no manifest")
    shutil.copytree(tmp_path / "objects", store.path / "objects", dirs_exist_ok=True)
    for node in cluster.nodes:
        node.restart()
    wait_until(router.is_ready, "the router to be ready")

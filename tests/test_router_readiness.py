"""A router that starts while the nodes lag."""

import lockstep
import pytest
from harness import SearchError, make_catalog, make_queries
from harness.binary import BINARY
from harness.recovery import wait_for_live_nodes

pytestmark = pytest.mark.slow


def test_restarted_router_is_ready_only_once_the_nodes_have_its_position(store, start_cluster):
    catalog = make_catalog(20_000, 32, shard_count=1)
    store.build_version("v1", catalog, make_queries(300, 32), index="ivf")
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    (node,), (router,) = cluster.nodes, cluster.routers
    cluster.run_command("rollout", "v1")
    cluster.run_command("space", "create", catalog.space, "--dimension=32", "--unverified")
    node.pause()
    wait_for_live_nodes(cluster, 0)
    # The node takes longer to apply this write than the router takes to start.
    written = make_catalog(400_000, 32, seed=1)
    options = {"space": catalog.space, "cluster": cluster.cluster_file, "binary": BINARY}
    lockstep.write_columns(ids=written.ids, vectors=written.vectors, **options)
    router.kill()
    node.resume()
    wait_for_live_nodes(cluster, 1)
    router.restart()
    try:
        cluster.search(catalog.vectors[0], 1, router, transport="http", timeout_ms=100)
    except SearchError as error:
        assert "behind the visible position" not in str(error)

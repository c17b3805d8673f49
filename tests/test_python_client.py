"""The Python clients, blocking and asyncio, against real clusters."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import harness
import lockstep
import numpy as np
import pytest
from harness import make_catalog, make_queries, search_by_brute_force
from lockstep import _messages
from lockstep.v1 import search_pb2

QUERIES = make_queries(20)
QUERY = QUERIES[0]
K = 50
SPACE = "model-a"


@pytest.fixture
def connect(create_client):
    """connect(cluster) returns a search client and an admin client."""

    def connect(cluster):
        credentials = cluster.credentials
        client = create_client(
            lockstep.Client,
            lockstep.AsyncClient,
            lockstep.read_router_addresses(cluster.cluster_file),
            token=credentials and credentials.search_token,
            tls_ca=credentials and credentials.authority,
            timeout_s=10,
        )
        admin = create_client(
            lockstep.AdminClient,
            lockstep.AsyncAdminClient,
            lockstep.read_controller_addresses(cluster.cluster_file),
            token=credentials and credentials.admin_token,
            tls_ca=credentials and credentials.authority,
        )
        return client, admin

    return connect


@pytest.fixture(scope="module")
def secure_cluster(start_module_cluster, credentials):
    """Tests that use it change nothing."""
    cluster = start_module_cluster(credentials=credentials)
    ids = np.uint64(2**64 - 1) - np.arange(3000, dtype=np.uint64)
    tags = [["even" if row % 2 == 0 else "odd"] for row in range(3000)]
    cluster.store.build_version("v1", make_catalog(ids=ids, tags=tags))
    cluster.run_command("rollout", "v1")
    return cluster


def check_answer(answer, version, query, **conditions):
    assert (answer.ids.dtype, answer.scores.dtype) == (np.uint64, np.float32)
    labels = (answer.epoch, answer.version, answer.version_epoch, answer.space)
    plain_answer = harness.Answer(answer.ids.tolist(), answer.scores.tolist(), *labels, [])
    harness.check_answer(plain_answer, version, query, K, **conditions)


@pytest.mark.parametrize("bit_count", [0, 1, 7, 8, 56, 63, 64])
def test_excluded_ids_are_encoded_as_protobuf_reads_them(bit_count):
    ids = [2**bit - 1 for bit in range(bit_count + 1)] if bit_count else []
    encoded_ids = _messages.encode_varints(np.array(ids, dtype=np.uint64))
    payload = _messages.SearchRequest(exclude_ids=encoded_ids).SerializeToString()
    assert search_pb2.SearchRequest.FromString(payload).exclude_ids == ids


def test_searches(secure_cluster, connect):
    client, _ = connect(secure_cluster)
    version = secure_cluster.store.versions["v1"]
    strided_query = np.repeat(QUERY, 2)[::2]
    for vector in [QUERY, QUERY.tolist(), QUERY.astype(">f8"), strided_query]:
        check_answer(client.search(vector, K, space=SPACE), version, QUERY)
    check_answer(client.search({"other": [1.0], SPACE: QUERY}, K), version, QUERY)

    excluded_ids = [0, *search_by_brute_force(version.catalog, QUERY, 10)[0]]
    options = {"filter": lockstep.TagFilter(all_of=["even"]), "exclude_ids": excluded_ids}
    conditions = {"filter": {"all_of": ["even"]}, "exclude_ids": excluded_ids}
    answers = client.search_batch(np.asfortranarray(QUERIES), K, space=SPACE, **options)
    for query, answer in zip(QUERIES, answers, strict=True):
        check_answer(answer, version, query, **conditions)

    item_id, vector = version.catalog.ids[3], version.catalog.vectors[3]
    check_answer(client.search_similar(item_id, K), version, vector, exclude_ids=[item_id])
    empty_answer = client.search(QUERY, K, space=SPACE, filter=lockstep.TagFilter(["unknown"]))
    assert empty_answer.ids.shape == (0,)
    assert client.get_epoch() == lockstep.EpochInfo(
        1, lockstep.VersionInfo("v1", SPACE, 32), None, None
    )


def test_errors_have_types(secure_cluster, connect):
    client, admin = connect(secure_cluster)
    with pytest.raises(lockstep.InvalidArgumentError, match="dimension"):
        client.search(QUERY[:5], K, space=SPACE)
    with pytest.raises(lockstep.FailedPreconditionError, match=SPACE):
        client.search(QUERY, K, space="other")
    with pytest.raises(lockstep.FailedPreconditionError, match=SPACE):
        client.encode_and_search("text", K, encoders={"other": len})
    with pytest.raises(lockstep.NotFoundError):
        client.search_similar(1, K)
    with pytest.raises(lockstep.LockstepError, match="absent"):
        admin.roll_out("absent")
    with pytest.raises(TypeError, match="space="):
        client.search(QUERY, K)
    with pytest.raises(ValueError, match=r"shape \(20, 32\)"):
        client.search(QUERIES, K, space=SPACE)
    with pytest.raises(TypeError, match="float64"):
        admin.block_ids(np.array([2.0**60]))
    with pytest.raises(lockstep.InvalidArgumentError, match='"-1" is not an id'):
        client.search(QUERY, K, space=SPACE, exclude_ids=np.array([-1]))


def test_min_epoch_is_sent(secure_cluster, connect):
    client, _ = connect(secure_cluster)
    client.search(QUERY, K, space=SPACE)
    assert client.min_epoch == 1
    client.observe_epoch(2)
    with pytest.raises(lockstep.UnavailableError, match="min_epoch"):
        client.search(QUERY, K, space=SPACE)


def test_concurrent_calls_share_a_client(secure_cluster, credentials):
    addresses = lockstep.read_router_addresses(secure_cluster.cluster_file)
    options = {"token": credentials.search_token, "tls_ca": credentials.authority, "timeout_s": 10}
    with lockstep.Client(addresses, **options) as client, ThreadPoolExecutor(8) as executor:
        answers = list(executor.map(lambda query: client.search(query, K, space=SPACE), QUERIES))

    async def encode_query(row):
        return QUERIES[row]

    async def search_concurrently():
        async with lockstep.AsyncClient(addresses, **options) as client:
            encoders = {SPACE: encode_query}
            searches = [client.encode_and_search(row, K, encoders=encoders) for row in range(20)]
            return await asyncio.gather(*searches)

    answers += asyncio.run(search_concurrently())
    for query, answer in zip([*QUERIES, *QUERIES], answers, strict=True):
        check_answer(answer, secure_cluster.store.versions["v1"], query)


@pytest.mark.parametrize("fault", ["kill", "pause", "terminate"])
def test_searches_survive_a_router_failure(store, start_cluster, connect, fault):
    version = store.build_version("v1", make_catalog())
    cluster = start_cluster()
    client, admin = connect(cluster)
    admin.roll_out("v1")
    for row, query in enumerate([*QUERIES, *QUERIES]):
        if row == 30:
            getattr(cluster.routers[0], fault)()
        check_answer(client.search(query, K, space=SPACE), version, query)


def test_encoder_follows_rollout_rollback_and_retirement(store, start_cluster, connect):
    old = store.build_version("v1", make_catalog())
    new = store.build_version("v2", make_catalog(dimension=16, seed=1, space="model-b"))
    encoders = {SPACE: lambda row: QUERIES[row], "model-b": lambda row: QUERIES[row, :16]}
    client, admin = connect(start_cluster())
    admin.roll_out("v1")
    check_answer(client.encode_and_search(0, K, encoders=encoders), old, QUERY)

    assert admin.roll_out("v2").epoch == 2
    fallback_answer = client.encode_and_search(0, K, encoders=encoders)
    assert (fallback_answer.version, fallback_answer.epoch) == ("v1", 2)
    check_answer(client.encode_and_search(0, K, encoders=encoders), new, QUERY[:16])
    check_answer(client.encode_and_search(0, K, encoders={SPACE: encoders[SPACE]}), old, QUERY)

    admin.roll_back(from_version="v2")
    admin.retire_previous_version()
    check_answer(client.encode_and_search(0, K, encoders=encoders), old, QUERY)


def test_watch_epoch_continues_on_another_router(store, start_cluster, connect):
    store.build_version("v1", make_catalog())
    cluster = start_cluster()
    client, admin = connect(cluster)
    changes = client.watch_epoch()
    assert next(changes).epoch == 0
    cluster.routers[0].kill()
    admin.roll_out("v1", hold=True)
    assert next(changes).next.version == "v1"
    admin.activate_rollout("v1")
    assert next(changes).active.version == "v1"
    assert client.min_epoch == 1


def test_admin_calls_survive_a_controller_change(store, start_cluster, connect):
    store.build_version("v1", make_catalog())
    store.build_version("v2", make_catalog(seed=1, space="model-b"))
    cluster = start_cluster(nodes=6, controllers=2)
    _, admin = connect(cluster)
    assert admin.plan_rollout("v1").shard_count == 6
    rollout = admin.roll_out("v2", hold=True)
    with pytest.raises(lockstep.BusyError):
        admin.roll_out("v1")
    cluster.get_leader().kill()
    with pytest.raises(lockstep.FailedPreconditionError, match="was aborted"):
        admin.wait_for_rollout(
            rollout.id,
            on_progress=lambda _: cluster.run_command("abort", "v2", expected_status=None),
        )
    admin.roll_out("v1", hold=True)
    admin.abort_rollout("v1")

    assert admin.block_ids([5, 2**64 - 1, 7]) == 3
    assert admin.unblock_ids(np.array([7])) == 2
    assert admin.list_blocked_ids().tolist() == [5, 2**64 - 1]
    admin.drain_node("node-0")
    assert [node.name for node in admin.get_status().nodes if node.draining] == ["node-0"]
    admin.undrain_node("node-0")
    with pytest.raises(lockstep.FailedPreconditionError):
        admin.remove_node("node-0")

"""The Python write clients, blocking and asyncio, against real clusters."""

import asyncio
import datetime
import itertools
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from types import SimpleNamespace

import grpc
import lockstep
import numpy as np
import pytest
from harness import REPOSITORY, run_lockstep
from harness.binary import BINARY
from harness.item_model import DIMENSION, QUERY, SPACES, encode_content
from lockstep import AddVector, Delete, Put, Update
from lockstep.v1 import write_pb2

OLD_SPACE, NEW_SPACE = SPACES
ITEM_COUNT = 300
PROBE_INPUTS = range(10**9, 10**9 + 8)


def make_encoder(space, model_space=None):
    """An item's content is an integer. model_space selects the model that really runs."""

    def encode(contents):
        return [encode_content(content, model_space or space) for content in contents]

    return lockstep.Encoder(space, encode, PROBE_INPUTS)


ENCODERS = [make_encoder(OLD_SPACE)]


def build_export(store, name, space, log_position=0):
    """Item SKU-r has the content r."""
    vectors, probes = make_encoder(space).encode_items(range(ITEM_COUNT))
    lockstep.build_version(
        store.uri,
        name,
        space,
        vectors,
        probes=probes,
        log_position=log_position,
        ids=[f"SKU-{row}" for row in range(ITEM_COUNT)],
        tags=[["stock=yes", "new", f"topic={space}"]] * ITEM_COUNT,
        derived_tag_fields=["topic"],
        attributes={
            "price": np.ones(ITEM_COUNT),
            "listed": np.zeros(ITEM_COUNT, np.int64),
            "brand": ["acme"] * ITEM_COUNT,
        },
        shard_count=6,
        binary=BINARY,
    )


def start_serving(start_cluster, **flags):
    cluster = start_cluster(**flags)
    build_export(cluster.store, "v1", OLD_SPACE)
    cluster.run_command("rollout", "v1")
    return cluster


@pytest.fixture(scope="module")
def cluster(start_module_cluster, credentials):
    return start_serving(start_module_cluster, credentials=credentials)


@pytest.fixture
def connect(create_client):
    """connect(cluster, **options of WriteClient) returns a writer, a searcher and an admin."""

    def connect(cluster, **write_options):
        def get_security(token_name):
            credentials = cluster.credentials
            token = credentials and getattr(credentials, token_name)
            return {"token": token, "tls_ca": credentials and credentials.authority}

        routers = lockstep.read_router_addresses(cluster.cluster_file)
        controllers = lockstep.read_controller_addresses(cluster.cluster_file)
        write_options = get_security("write_token") | write_options
        search_options = get_security("search_token") | {"timeout_s": 10}
        admin_types = lockstep.AdminClient, lockstep.AsyncAdminClient
        return (
            create_client(
                lockstep.WriteClient, lockstep.AsyncWriteClient, routers, **write_options
            ),
            create_client(lockstep.Client, lockstep.AsyncClient, routers, **search_options),
            create_client(*admin_types, controllers, **get_security("admin_token")),
        )

    return connect


def list_items(client, result, *tags, space=OLD_SPACE, names=("price", "listed", "brand")):
    """Returns the score and the attributes of each item with tags, after the WriteResult."""
    answer = client.search(
        QUERY,
        10_000,
        space=space,
        filter=lockstep.TagFilter(all_of=tags),
        return_attributes=names,
        min_log_position=result.log_position,
        max_staleness_ms=5000,
    )
    assert answer.log_position >= result.log_position and answer.staleness_ms <= 5000
    columns = [answer.scores, *answer.attributes.values()]
    columns = [column if isinstance(column, list) else column.tolist() for column in columns]
    return dict(zip(answer.string_ids, zip(*columns, strict=True), strict=True))


def get_score(content, space=OLD_SPACE):
    return pytest.approx(encode_content(content, space) @ QUERY, abs=1e-4)


def test_each_kind_of_change_reaches_the_answers(cluster, connect):
    writer, client, admin = connect(cluster)
    listed = datetime.datetime(1970, 1, 1, 0, 0, 1)
    attributes = {"price": Decimal("9.5"), "listed": listed, "brand": "x"}
    changes = [
        Put("a", content=1000, tags={"mine", "color=red"}, attributes=attributes),
        Put(7, content=1001, tags=["mine"], derived_tags={OLD_SPACE: ["topic=7"]}),
        Put("c", content=1002, tags=["mine"]),
        Update("a", attributes={"price": np.float32(12), "brand": None, "listed": np.nan}),
        Update("a", content=1003, clear_tag_fields=["color"], add_tags=["sale"]),
        Update("7", attributes={"listed": 2**62 + 1, "brand": "y"}),
        Update("7", clear_attributes=["brand"]),
        Update("absent", content=1004, add_tags=["mine"]),
        Update("d", content=1005, add_tags=["mine"], create_if_absent=True),
        Delete("c"),
    ]
    result = writer.write(iter(changes), encoders=ENCODERS)
    assert not result.errors and result.log_position == admin.get_log_position()
    assert list_items(client, result, "mine") == {
        "a": (get_score(1003), 12, 10**6, "x"),
        "7": (get_score(1001), None, 2**62 + 1, None),
        "d": (get_score(1005), None, None, None),
    }
    for tag, expected_ids in {"sale": ["a"], "color=red": [], "topic=7": ["7"]}.items():
        assert list(list_items(client, result, tag)) == expected_ids


def test_vectors_of_another_model_are_refused(cluster, connect):
    writer, _, admin = connect(cluster)
    position = admin.get_log_position()
    wrong_encoder = make_encoder(OLD_SPACE, model_space=NEW_SPACE)
    with pytest.raises(lockstep.FailedPreconditionError, match="another encoder"):
        writer.write([Put("wrong", content=1)], encoders=[wrong_encoder])
    vectors, probes = wrong_encoder.encode_items([1])
    for given_probes in (None, {OLD_SPACE: probes}):
        with pytest.raises(lockstep.FailedPreconditionError, match="probe"):
            writer.write([Put("wrong", {OLD_SPACE: vectors[0]})], probes=given_probes)
    assert admin.get_log_position() == position


def test_invalid_change_fails_the_write_or_alone(cluster, connect):
    writer, client, _ = connect(cluster)
    writer.write([Update("SKU-1", attributes={"price": 1})])
    changes = [Update("SKU-1", attributes={"price": 5}), Update("SKU-2", attributes={"prize": 5})]
    with pytest.raises(lockstep.InvalidArgumentError, match="prize"):
        writer.write(changes)
    assert list_items(client, writer.write([Delete("absent")]))["SKU-1"][1] == 1
    result = writer.write(changes, all_or_nothing=False)
    assert list(result.errors) == [1] and "prize" in result.errors[1]
    assert list_items(client, result)["SKU-1"][1] == 5


def test_restarted_producer_applies_no_sequence_twice(cluster, connect, request):
    first, client, _ = connect(cluster, producer_id=request.node.name)
    assert first.get_last_sequence() == 0
    first.write([Update("SKU-3", attributes={"price": 2})], sequence=5)
    first.write([Update("SKU-3", attributes={"price": 3})], sequence=9)
    second, _, _ = connect(cluster, producer_id=request.node.name)
    assert second.get_last_sequence() == 9
    result = second.write([Update("SKU-3", attributes={"price": 2})], sequence=5)
    assert result.last_sequence == 9 and not result.skipped
    with pytest.raises(lockstep.FailedPreconditionError, match=r"get_last_sequence\(\)"):
        second.write([Update("SKU-3", attributes={"price": 4})], sequence=5)
    result = second.write([Update("SKU-3", attributes={"price": 4})], sequence=6)
    assert result.skipped and list_items(client, result)["SKU-3"][1] == 3


def test_write_of_many_parts_is_one_entry(cluster, connect):
    writer, client, admin = connect(cluster)
    position = admin.get_log_position()
    brands = [f"{row:0200}" for row in range(20_000)]
    changes = [Update(f"SKU-{100 + int(b) % 200}", attributes={"brand": b}) for b in brands]
    result = writer.write([*changes, Delete("")], all_or_nothing=False)
    assert (result.log_position, list(result.errors)) == (position + 1, [len(changes)])
    items = list_items(client, result)
    assert [items[f"SKU-{100 + row}"][3] for row in range(200)] == brands[-200:]


def test_search_token_does_not_write(cluster, connect):
    writer, _, _ = connect(cluster, token=cluster.search_token)
    with pytest.raises(lockstep.LockstepError) as error:
        writer.write([Delete("SKU-4")])
    assert error.value.code == "UNAUTHENTICATED"


def test_concurrent_writes_of_one_client_are_all_applied(cluster):
    routers = lockstep.read_router_addresses(cluster.cluster_file)
    security = {"token": cluster.credentials.write_token, "tls_ca": cluster.credentials.authority}

    async def encode(contents):
        await asyncio.sleep(0)
        return ENCODERS[0].encode(contents)

    async def write_concurrently():
        options = {"encoders": [lockstep.Encoder(OLD_SPACE, encode, PROBE_INPUTS)]}
        async with lockstep.AsyncWriteClient(routers, **security) as writer:
            puts = [Put(f"task-{row}", content=row, tags=["concurrent"]) for row in range(20)]
            await asyncio.gather(*(writer.write([put], **options) for put in puts))

    asyncio.run(write_concurrently())
    with lockstep.WriteClient(routers, **security) as writer, ThreadPoolExecutor(8) as executor:
        puts = [[Put(f"thread-{row}", content=row, tags=["concurrent"])] for row in range(20)]
        results = list(executor.map(lambda put: writer.write(put, encoders=ENCODERS), puts))
    position = max(result.log_position for result in results)
    answer = cluster.search(
        QUERY, 100, filter={"all_of": ["concurrent"]}, min_log_position=position
    )
    assert len(answer.ids) == 40


def test_processes_forked_from_an_unused_client_are_different_producers(start_cluster):
    cluster = start_serving(start_cluster)
    script = f"""
import os, lockstep
writer = lockstep.WriteClient({lockstep.read_router_addresses(cluster.cluster_file)})
for row in range(3):
    if os.fork() == 0:
        writer.write([lockstep.Delete(f"SKU-{{row}}")], wait_until_visible=True)
        os._exit(0)
    assert os.wait()[1] == 0
"""
    subprocess.run([sys.executable, "-c", script], cwd=REPOSITORY / "python", check=True)
    assert len(cluster.search(QUERY, 1000).ids) == ITEM_COUNT - 3


def test_writes_survive_the_failure_of_routers_and_of_the_leader(
    start_cluster, connect, monkeypatch
):
    # The writer starts at router 0, so each fault hits the router that it uses.
    monkeypatch.setattr("lockstep._write.random.randrange", lambda router_count: 0)
    cluster = start_serving(start_cluster, routers=3, controllers=2)
    writer, client, _ = connect(cluster, timeout_s=60)
    faults = [
        cluster.routers[0].kill,
        lambda: cluster.routers[1].send_signal(signal.SIGSTOP),
        lambda: cluster.get_leader().kill(),
    ]
    try:
        for row, inject_fault in enumerate(faults):
            inject_fault()
            result = writer.write([Delete(f"SKU-{row}")])
            assert result.last_sequence == row + 1
    finally:
        cluster.routers[1].send_signal(signal.SIGCONT)
    assert len(list_items(client, result)) == ITEM_COUNT - len(faults)


def test_change_of_model_with_dual_writes_a_backfill_and_a_rollback(start_cluster, connect, caplog):
    cluster = start_serving(start_cluster)
    writer, client, admin = connect(cluster)
    new_encoder = make_encoder(NEW_SPACE)
    admin.create_space(NEW_SPACE, probes=new_encoder.encode_items()[1])
    admin.create_attribute("rating", "float32")
    build_export(cluster.store, "v2", NEW_SPACE, admin.get_log_position())
    writer.write([Update(f"SKU-{row}", content=1000 + row) for row in (0, 1)], encoders=ENCODERS)
    both_encoders = [*ENCODERS, new_encoder]
    writer.write([Put("dual", content=2000, attributes={"rating": 4})], encoders=both_encoders)
    admin.roll_out("v2", hold=True)

    missing = admin.list_missing_vectors(NEW_SPACE)
    assert sorted(missing.ids) == ["SKU-0", "SKU-1"]
    writer.write([Update("SKU-1", content=3000)], encoders=both_encoders)
    additions = [
        AddVector(f"SKU-{row}", content=1000 + row, if_unchanged_since=missing.log_position)
        for row in (0, 1)
    ]
    assert list(writer.write(additions, encoders=[new_encoder]).errors) == [1]
    admin.activate_rollout("v2", max_missing_vectors=0)
    result = writer.write([Delete("SKU-2")])
    assert admin.roll_back(from_version="v2").version == "v1"
    assert admin.roll_back(from_version="v2") is None and "v2" in caplog.messages[-1]
    assert admin.roll_back(to_version="v2").version == "v2"
    for space in SPACES:
        items = list_items(client, result, space=space)
        assert len(items) == ITEM_COUNT and "SKU-2" not in items
        for item_id, content in {"SKU-0": 1000, "SKU-1": 3000, "dual": 2000}.items():
            assert items[item_id][0] == get_score(content, space)
    assert admin.restore_log().recovered_entry_count == 0


@pytest.mark.parametrize(
    ("change", "error_type", "expected_message"),
    [
        ({"delete": {"id": 1}}, TypeError, "expected a Put"),
        (Delete(1.0), TypeError, "float"),
        (Put(1, np.ones(DIMENSION)), TypeError, "mapping from space to vector"),
        (Put(1, {"a": [[1.0]]}), ValueError, "expected ndim=1"),
        (Put(1, content="text"), ValueError, "no encoders"),
        (Update(1, add_tags="sale"), TypeError, "add_tags is the string"),
        (Update(1, attributes={"price": [1]}), TypeError, "attribute 'price'"),
        (Update(1, derived_tags={"a": ["topic=1"]}), ValueError, "no vector"),
        (AddVector(1, {"a": [1.0], "b": [1.0]}), ValueError, "2 vectors"),
    ],
)
def test_malformed_change_is_named_and_not_sent(router, change, error_type, expected_message):
    with lockstep.WriteClient(router.address) as writer:
        with pytest.raises(error_type, match=f"change 1: .*{expected_message}"):
            writer.write([Delete(0), change])
        with pytest.raises(TypeError, match="changes is one Delete"):
            writer.write(Delete(0))
        writer.write([])
    assert [len(request.changes) for request in router.requests] == [0]


@pytest.fixture
def router():
    """A WriteService that records the requests, and calls before_response(context) for each."""
    state = SimpleNamespace(requests=[], before_response=lambda context: None)
    state.response = write_pb2.WriteResponse()

    def write(payload, context):
        state.requests.append(write_pb2.WriteRequest.FromString(payload))
        state.before_response(context)
        return state.response.SerializeToString()

    handlers = {"Write": grpc.unary_unary_rpc_method_handler(write)}
    service = grpc.method_handlers_generic_handler("lockstep.v1.WriteService", handlers)
    with ThreadPoolExecutor(4) as executor:
        server = grpc.server(executor, [service])
        state.address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        server.start()
        yield state
        server.stop(grace=None).wait()


def test_retry_keeps_its_sequence_and_a_failed_write_uses_it(router, create_client):
    types = lockstep.WriteClient, lockstep.AsyncWriteClient
    writer = create_client(*types, router.address, timeout_s=1)
    router.before_response = lambda context: context.abort(grpc.StatusCode.UNAVAILABLE, "no leader")
    with pytest.raises(lockstep.UnavailableError, match="may have been applied"):
        writer.write([Delete(1)])
    router.before_response = lambda context: None
    writer.write([Delete(2)])
    *attempts, last = router.requests
    assert len(attempts) > 1 and all(attempt == attempts[0] for attempt in attempts)
    assert (attempts[0].sequence, last.sequence) == (1, 2)
    assert last.producer_id == attempts[0].producer_id != ""


@pytest.mark.parametrize("code", ["RESOURCE_EXHAUSTED", "ABORTED", "INVALID_ARGUMENT"])
def test_error_after_an_unknown_outcome_says_so(router, code):
    def refuse_call(context):
        context.abort(grpc.StatusCode["UNAVAILABLE" if len(router.requests) == 1 else code], "no")

    router.before_response = refuse_call
    with lockstep.WriteClient(router.address, timeout_s=1) as writer:
        with pytest.raises(lockstep.LockstepError, match="may have been applied") as error:
            writer.write([Delete(1)])
        assert not isinstance(error.value, lockstep.OverloadedError | lockstep.BusyError)


@pytest.mark.parametrize("code", ["RESOURCE_EXHAUSTED", "ABORTED"])
def test_write_command_retries_a_refusal_after_an_unknown_outcome(router, tmp_path, code):
    codes = ["UNAVAILABLE", *[code] * 4]

    def refuse_write(context):
        if router.requests[-1].sequence > 0 and codes:
            context.abort(grpc.StatusCode[codes.pop(0)], "no")

    router.before_response = refuse_write
    np.save(tmp_path / "ids.npy", np.arange(10**9, 10**9 + 100_000))
    flags = [f"--router-addresses={router.address}", f"--delete-ids={tmp_path / 'ids.npy'}"]
    assert "wrote 100000 changes" in run_lockstep("write", *flags).stdout and not codes


@pytest.mark.parametrize(
    ("last_sequence", "error_type"),
    [(1, lockstep.UnavailableError), (2, lockstep.FailedPreconditionError)],
)
def test_skipped_write_may_have_been_applied(router, tmp_path, last_sequence, error_type):
    """The response to a router's retry, if the log has no digest of the first attempt."""
    router.response = write_pb2.WriteResponse(skipped=True, last_sequence=last_sequence)
    with (
        lockstep.WriteClient(router.address) as writer,
        pytest.raises(error_type, match="may have been applied"),
    ):
        writer.write([Delete(1)])
    np.save(tmp_path / "ids.npy", np.arange(3))
    flags = [f"--router-addresses={router.address}", f"--delete-ids={tmp_path / 'ids.npy'}"]
    result = run_lockstep("write", *flags, expected_status=1)
    assert "may have been applied" in result.stderr and "not applied" not in result.stderr


def test_upload_starts_again_if_the_leader_lost_its_parts(router):
    call_numbers = itertools.count()

    def refuse_second_call(context):
        if next(call_numbers) == 1:
            context.abort(grpc.StatusCode.ABORTED, "earlier parts are lost")

    router.before_response = refuse_second_call
    with lockstep.WriteClient(router.address) as writer:
        writer.write(Put(row, {"a": np.ones(2**18)}) for row in range(3))
    assert [(request.part.index, request.sequence) for request in router.requests] == [
        *[(0, 0), (1, 0)],
        *[(0, 0), (1, 0), (2, 1)],
    ]


def test_named_producer_has_one_write_in_flight(router):
    has_arrived, may_respond = threading.Event(), threading.Event()
    router.before_response = lambda context: (has_arrived.set(), may_respond.wait(60))
    with lockstep.WriteClient(router.address, producer_id="a") as writer:
        with pytest.raises(ValueError, match="sequence"):
            writer.write([])
        with ThreadPoolExecutor() as executor:
            first_write = executor.submit(writer.write, [], sequence=1)
            assert has_arrived.wait(60)
            with pytest.raises(RuntimeError, match="in flight"):
                writer.write([], sequence=2)
            may_respond.set()
            first_write.result()


def test_commands_name_their_version_and_removed_keywords_their_replacement(router):
    with lockstep.AdminClient(router.address) as admin:
        for call in (admin.roll_back, admin.activate_rollout, admin.abort_rollout):
            with pytest.raises(TypeError, match="version"):
                call()
        with pytest.raises(TypeError, match=r"past_upserts was removed; lockstep\.WriteClient"):
            admin.roll_back(past_upserts=True)
        for call in (admin.roll_out, admin.plan_rollout, admin.activate_rollout):
            with pytest.raises(TypeError, match="discard_upserts was removed"):
                call("v1", discard_upserts=True)

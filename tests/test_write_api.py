"""The routers' write API, and the log positions of their answers."""

import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import lockstep
import numpy as np
import pytest
from harness import SearchError, make_catalog, make_queries, wait_until
from harness.binary import BINARY
from harness.catalog import DEFAULT_DIMENSION, DEFAULT_SPACE
from harness.write_calls import send_write

QUERY = make_queries(1)[0]
ITEM_COUNT = 600
TRANSPORTS = pytest.mark.parametrize("transport", ["grpc", "http"])


def start_serving(start_cluster, **flags):
    """Returns a cluster whose items have signed ids, from -300 on, and three attributes."""
    cluster = start_cluster(router_flag=["--threads=2"], **flags)
    attributes = {
        "price": np.ones(ITEM_COUNT),
        "serial": np.zeros(ITEM_COUNT, np.int64),
        "brand": ["acme"] * ITEM_COUNT,
    }
    lockstep.build_version(
        cluster.store.uri,
        "v1",
        DEFAULT_SPACE,
        make_catalog(ITEM_COUNT).vectors,
        ids=np.arange(ITEM_COUNT) - ITEM_COUNT // 2,
        attributes=attributes,
        shard_count=6,
        binary=BINARY,
    )
    dimension_flag = f"--dimension={DEFAULT_DIMENSION}"
    cluster.run_command("space", "create", DEFAULT_SPACE, dimension_flag, "--unverified")
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    return cluster


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_serving(start_module_cluster)


def search_json(router, **fields):
    body = {"vectors": [{"space": DEFAULT_SPACE, "values": QUERY.tolist()}], "k": 10_000}
    return router.request_http(
        "POST", "/v1/search", json=body | {"timeout_ms": 10_000} | fields
    ).json()


def read_attribute(router, name, **fields):
    """Returns the values by id, and the answer's log position."""
    response = search_json(router, return_attributes=[name], **fields)
    assert "ids" in response, response
    (attribute,) = response["attributes"]
    values = (
        attribute["strings"] or attribute["doubles"] or attribute["floats"] or attribute["integers"]
    )
    return dict(zip(map(int, response["ids"]), values, strict=True)), int(response["log_position"])


def make_update(item_id, **attributes):
    return {"update": {"id": item_id, "attributes": attributes}}


def make_put(item_id, values, **fields):
    return {
        "put": {"id": item_id, "vectors": [{"space": DEFAULT_SPACE, "values": values}], **fields}
    }


@TRANSPORTS
def test_changes_are_in_every_answer_after_wait_until_visible(cluster, transport):
    first_id = {"grpc": -10, "http": -20}[transport]
    attributes = {"price": 9.5, "serial": 2**63 - 1, "brand": "12"}
    changes = [
        make_put(first_id - 1000, QUERY.tolist(), attributes=attributes, tags=[transport]),
        make_update(first_id, price=12, serial=-(2**53) - 1),
        {"delete": {"id": str(first_id - 1)}},
    ]
    response = send_write(
        cluster.routers[0], {"changes": changes, "wait_until_visible": True}, transport
    )
    assert not response.errors
    for router in cluster.routers:
        serials, position = read_attribute(router, "serial")
        assert position >= response.log_position
        assert serials[first_id - 1000] == str(2**63 - 1)
        assert serials[first_id] == str(-(2**53) - 1)
        assert first_id - 1 not in serials
        assert read_attribute(router, "price")[0][first_id] == 12
        assert read_attribute(router, "brand", filter={"all_of": [transport]})[0] == {
            first_id - 1000: "12"
        }


@TRANSPORTS
def test_invalid_change_fails_alone_with_its_index(cluster, transport):
    invalid_changes = [
        ({}, ""),
        (make_update(1, colour="red"), "colour"),
        (make_update(1, price="cheap"), "price"),
        (make_update(1, serial=1.5), "serial"),
        (make_put("sku-1", QUERY.tolist()), "sku-1"),
        (make_put(5000, [1.0, 2.0]), "dimension"),
        (make_put(5000, ["NaN"] * DEFAULT_DIMENSION), ""),
        ({"put": {"id": 5000}}, "vector"),
        ({"delete": {"id": ""}}, "id"),
    ]
    if transport == "http":
        invalid_changes += [
            (make_update(1, price=[1]), "a string or a number"),
            (make_update(1, price={}), "a string or a number"),
            (make_put(5000, [1e39] * DEFAULT_DIMENSION), "float"),
            ({"upsert": {"id": 1}}, 'unknown field "upsert"'),
            ({"delete": {"id": 1.5}}, "id"),
        ]
    changes = []
    for index, (change, _) in enumerate(invalid_changes):
        changes += [make_update(100 + index, brand=transport), change]
    router = cluster.routers[0]
    with pytest.raises(SearchError, match=r"INVALID_ARGUMENT.*change \d+: "):
        send_write(router, {"changes": changes, "all_or_nothing": True}, transport)
    position = int(cluster.run_command("log-position").stdout)
    assert transport not in read_attribute(router, "brand", min_log_position=position)[0].values()

    response = send_write(router, {"changes": changes}, transport)
    assert [error.index for error in response.errors] == list(range(1, len(changes), 2))
    for error, (_, cause) in zip(response.errors, invalid_changes, strict=True):
        assert error.message and cause in error.message
    brands, _ = read_attribute(router, "brand", min_log_position=response.log_position)
    changed_ids = [item_id for item_id, brand in brands.items() if brand == transport]
    assert sorted(changed_ids) == list(range(100, 100 + len(invalid_changes)))
    assert 1 in brands and 5000 not in brands


@pytest.mark.parametrize(
    ("body", "status_code", "cause"),
    [
        (b'{"changes": [{"delete": {"id": 2}}', 400, "invalid JSON"),
        (b'{"changes": [{"delete": {"id": 2}}], "sequense": 1}', 400, '"sequense"'),
        (b'{"changes": [{"delete": {"id": 2}}], "producer_id": "p"}', 400, "sequence"),
        (b'{"changes": [{"delete": {"id": 2}}], "probes": ' + b"[" * 100, 400, "invalid JSON"),
        (b'{"changes": [{"delete": {"id": "\xff"}}]}', 400, "invalid JSON"),
    ],
)
def test_malformed_request_changes_nothing(cluster, body, status_code, cause):
    position = cluster.run_command("log-position").stdout
    response = cluster.routers[0].request_http("POST", "/v1/write", data=body)
    assert response.status_code == status_code and cause in response.json()["message"]
    assert cluster.run_command("log-position").stdout == position


@TRANSPORTS
def test_accepts_a_request_of_many_megabytes(cluster, transport):
    changes = [make_update(item_id, brand="x" * 250) for item_id in range(10**6, 10**6 + 40_000)]
    response = send_write(cluster.routers[0], {"changes": changes}, transport)
    assert response.log_position > 0 and not response.errors


def test_repeated_sequence_changes_nothing_on_any_router(cluster):
    def write_price(router, sequence, price):
        body = {"changes": [make_update(3, price=price)], "wait_until_visible": True}
        return send_write(router, body | {"producer_id": "prices", "sequence": sequence})

    first = write_price(cluster.routers[0], 41, 20)
    assert write_price(cluster.routers[1], 41, 20) == first and not first.skipped
    older = write_price(cluster.routers[1], 40, 30)
    assert older.skipped and first.last_sequence == older.last_sequence == 41
    body = {"changes": [make_update(3, price=30)], "producer_id": "prices", "sequence": 41}
    response = cluster.routers[1].request_http("POST", "/v1/write", json=body)
    assert response.status_code == 409 and "get_last_sequence()" in response.text
    assert read_attribute(cluster.routers[1], "price")[0][3] == 20


def test_unmet_min_log_position_is_unavailable(cluster):
    response = search_json(cluster.routers[0], min_log_position=str(2**40), timeout_ms=400)
    assert response["code"] == "UNAVAILABLE" and "min_log_position" in response["message"]


def test_write_before_the_first_activation_is_refused(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    with pytest.raises(SearchError, match="FAILED_PRECONDITION"):
        send_write(cluster.routers[0], {"changes": [{"delete": {"id": 1}}]})


@pytest.mark.parametrize(
    "layout", [{"nodes": 4, "replicas": 3}, {"servers": 3}], ids=["nodes", "servers"]
)
def test_every_answer_is_one_position_while_nodes_fail(start_cluster, layout):
    cluster = start_serving(start_cluster, **layout)
    router, faulty_node = cluster.routers[0], cluster.nodes[2]
    serials_by_position = {0: 0}
    is_stopped = threading.Event()

    def write_serials():
        # Each request changes every item, and so every shard.
        for serial in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count(1)):
            changes = [
                make_update(row - ITEM_COUNT // 2, serial=serial) for row in range(ITEM_COUNT)
            ]
            serials_by_position[send_write(router, {"changes": changes}).log_position] = serial

    def read_serials():
        answers = []
        while not is_stopped.is_set():
            serials, position = read_attribute(router, "serial")
            assert len(serials) == ITEM_COUNT
            (serial,) = set(serials.values())
            answers.append((position, int(serial)))
        return answers

    with ThreadPoolExecutor(3) as executor:
        writer = executor.submit(write_serials)
        readers = [executor.submit(read_serials) for _ in range(2)]
        try:
            for inject_fault in [
                faulty_node.pause,
                faulty_node.resume,
                faulty_node.kill,
                faulty_node.restart,
            ]:
                time.sleep(1)
                inject_fault()
            time.sleep(2)
        finally:
            is_stopped.set()
    writer.result()
    for answers in (reader.result() for reader in readers):
        assert answers == sorted(answers) and len(set(answers)) > 10
        for position, serial in set(answers):
            assert (
                serial
                == serials_by_position[max(key for key in serials_by_position if key <= position)]
            )


def test_answers_say_how_stale_they_are_without_the_leader_and_the_store(start_cluster, s3_store):
    s3_store.build_version("v1", make_catalog())
    cluster = start_cluster(store=s3_store, routers=1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    (router,), (controller,) = cluster.routers, cluster.controllers
    best_id, second_id = cluster.search(QUERY, 2).ids
    position = send_write(router, {"changes": [{"delete": {"id": best_id}}]}).log_position
    assert (
        search_json(router, min_log_position=position, max_staleness_ms=1000)["staleness_ms"]
        <= 1000
    )
    controller.kill()
    s3_store.server.send_signal(signal.SIGSTOP)
    try:
        outage_time = time.monotonic()
        time.sleep(2)
        outage_ms = 1000 * (time.monotonic() - outage_time)
        response = search_json(router, k=1)
        assert response["ids"] == [str(second_id)] and int(response["log_position"]) >= position
        assert outage_ms <= response["staleness_ms"] < outage_ms + 5000
        response = search_json(router, max_staleness_ms=1000, timeout_ms=400)
        assert response["code"] == "UNAVAILABLE" and "max_staleness_ms" in response["message"]
        with pytest.raises(SearchError, match=r"UNAVAILABLE.*was not applied"):
            send_write(router, {"changes": [{"delete": {"id": second_id}}]}, "grpc", timeout_s=2)
    finally:
        s3_store.server.send_signal(signal.SIGCONT)
    controller.restart()
    response = wait_until(lambda: search_json(router, k=1, max_staleness_ms=1000).get("ids"))
    assert response == [str(second_id)]


@pytest.mark.parametrize(
    ("fault", "producer"), [("kill", {}), ("pause", {"producer_id": "p", "sequence": 1})]
)
def test_write_waits_for_the_next_leader(start_cluster, fault, producer):
    cluster = start_serving(start_cluster, controllers=2)
    router, leader = cluster.routers[0], cluster.get_leader()
    send_write(router, {"changes": [make_update(1, price=2)]})
    getattr(leader, fault)()
    # The router notices a closed connection.
    time.sleep(0.5)
    response = send_write(router, {"changes": [make_update(1, price=3)]} | producer, "grpc")
    assert read_attribute(router, "price", min_log_position=response.log_position)[0][1] == 3
    leader.kill()

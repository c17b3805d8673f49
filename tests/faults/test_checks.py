"""Shows that each check can fail: a correct record passes, and each defect breaks its promise."""

from dataclasses import replace

import numpy as np
import pytest
from harness import search_by_brute_force

from faults.coverage_checks import check_coverage
from faults.dataset import REFRESHED_SHARDS, Dataset, DatasetOptions
from faults.history_checks import check_memory_limit
from faults.performance_checks import PERFORMANCE_CHECKS
from faults.record import Record, Request, Write, list_targets
from faults.report import find_violations

K = 20
DATASET = Dataset(DatasetOptions(seed=1, item_count=1200, shard_count=4))
IVF_DATASET = Dataset(DATASET.options)
IVF_DATASET.options = replace(DATASET.options, index="ivf")
LIMIT_BYTES = 1000
# Epoch 1 is a1 from time 1, and epoch 2 is b1 from time 11. a1 is retired at time 20.
EPOCHS = {"a1": 1, "b1": 2}


def make_command(start_time, *arguments, **fields):
    times = {"start_time": start_time, "end_time": start_time + 1}
    defaults = {"exit_status": 0, "must_fail": False, "stdout": "", "stderr": ""}
    return {"arguments": list(arguments), **times, **defaults, **fields}


def make_fault(fault, targets, start_time=3, end_time=9):
    times = {"injection_time": start_time, "healing_time": end_time}
    times |= {"start_time": start_time, "end_time": end_time}
    # Each target is in a zone of its own.
    zones = {role: list_targets({"targets": targets}, role) for role in ("node", "router")}
    return dict(fault=fault, targets=targets, zones=zones, **times)


def make_status(time, version="a1", serving_count=2, routers=("router-0",), **node_fields):
    node = {
        "index_bytes": LIMIT_BYTES,
        "live_bytes": 0,
        "peak_index_bytes": LIMIT_BYTES,
        "resident_set_bytes": 1 << 20,
        "index_memory_limit_bytes": LIMIT_BYTES,
        "replicas": [{"version": version, "shard": 0, "state": "serving"}],
    }
    return {
        "start_time": time,
        "end_time": time + 0.01,
        "leader": "controller-0",
        "log_position": 0,
        "epoch": EPOCHS[version],
        "active": {"version": version, "shard_count": 1, "index_bytes": LIMIT_BYTES},
        "previous": None,
        "next": None,
        "replicas": 2,
        "min_replicas": 2,
        "routers": [{"name": name} for name in routers],
        "nodes": [
            node | {"name": f"node-{index}", "zone": f"zone-{index}"} | node_fields
            for index in range(serving_count)
        ],
    }


def make_request(time, spaces="ab", query_index=0, **fields):
    vectors = {space: DATASET.queries[space][query_index] for space in spaces}
    request = Request("both", "router-0", time, time + 0.01, vectors, K)
    return replace(request, **fields)


def make_answer(time, version="a1", source=None, query_space=None, conditions=None, **fields):
    """The hits are those of the version source for the vector of query_space."""
    request = make_request(time, **fields)
    query = DATASET.queries[query_space or version[0]][fields.get("query_index", 0)]
    catalog = DATASET.catalogs[source or version]
    ids, scores = search_by_brute_force(catalog, query, K, **(conditions or {}))
    return replace(
        request,
        epoch=fields.get("epoch", EPOCHS[version]),
        version=version,
        version_epoch=EPOCHS[version],
        space=version[0],
        ids=np.array(ids, np.uint64),
        scores=scores.astype(np.float32),
    )


def list_broken_promises(requests=(), statuses=(), commands=(), dataset=DATASET, **fields):
    commands = [
        make_command(0, "rollout", "a1", activated_version="a1"),
        make_command(10, "activate", activated_version="b1"),
        make_command(20, "retire"),
        *commands,
    ]
    commands.sort(key=lambda command: command["start_time"])
    record = Record(list(requests), list(statuses), commands, **fields)
    return {violation.promise for violation in find_violations(record, dataset)}


def change_hits(answer, positions):
    return replace(answer, ids=answer.ids[positions], scores=answer.scores[positions])


def omit_ids(time, ids):
    return make_answer(time, conditions={"exclude_ids": ids})


ANSWER = make_answer(2)
BEST_ID = int(ANSWER.ids[0])
SHARDS = DATASET.catalogs["a1"].shards[np.isin(DATASET.catalogs["a1"].ids, ANSWER.ids)]
# An id whose shard has other hits too.
INNER_ID = int(
    DATASET.catalogs["a1"].ids[np.isin(DATASET.catalogs["a1"].ids, ANSWER.ids)][
        np.bincount(SHARDS).argmax() == SHARDS
    ][0]
)
BLOCK = make_command(2, "blocklist", "add", str(BEST_ID))
UNBLOCK = make_command(4, "blocklist", "remove", str(BEST_ID))
REFUSAL = make_command(5, "rollout", exit_status=1, stderr="does not fit in index memory")
UNAVAILABLE = make_request(5, code="UNAVAILABLE")
PAUSED_ROUTER = make_fault("pause router", ["router-0"], 9, 19)
DISRUPTION = make_fault("disrupt routers", ["router-0"])
OVERLOAD = make_fault("overload routers + kill node", ["node-1"])
SHED = make_request(5, code="RESOURCE_EXHAUSTED")
RETRIED = make_answer(5, round_count=2)
KILLED_NODE = make_fault("kill node", ["node-1"])
REDUNDANT_FAULTS = make_fault(
    "kill etcd + kill node + kill router", ["etcd-0", "node-1", "router-1"]
)
STAGED_STATUS = make_status(6, index_memory_limit_bytes=2 * LIMIT_BYTES) | {
    "next": {"version": "b1"}
}
LARGE_SERVER = make_status(5)
LARGE_SERVER["nodes"][0] |= {"name": "server-0", "resident_set_bytes": 400 << 20}
DISRUPTED_SERVER = make_fault("disrupt node", ["server-0"])
# It is sent before the activation of its space ends.
WAITING_ANSWER = replace(make_answer(9, "b1", spaces="b"), end_time=10.5)
REPLICAS_OF_BOTH_SPACES = [{"version": name, "shard": 0, "state": "serving"} for name in EPOCHS]

CORRECT_RECORDS = {
    "peak before a lowered limit": dict(
        statuses=[make_status(2), make_status(3, index_bytes=10, index_memory_limit_bytes=10)]
    ),
    "shed in an overload": dict(requests=[SHED], faults=[OVERLOAD]),
    "disruptive clients": dict(faults=[DISRUPTION], requests=[make_answer(5)]),
    "wait for an activation beside disruptive clients": dict(
        faults=[DISRUPTION], requests=[make_answer(5), WAITING_ANSWER, WAITING_ANSWER]
    ),
    "buffers of a disrupted server": dict(
        statuses=[LARGE_SERVER], faults=[DISRUPTED_SERVER], requests=[make_answer(5)]
    ),
    "cutover": dict(
        requests=[ANSWER, make_answer(10.5), make_answer(10.6, "b1"), make_answer(12, "b1")],
        statuses=[make_status(2), make_status(12, "b1")],
    ),
    "fallback": dict(requests=[make_answer(12, spaces="a", epoch=2)]),
    "absent space": dict(
        requests=[
            make_request(5, "b", code="UNAVAILABLE"),
            make_request(21, "a", code="FAILED_PRECONDITION"),
        ]
    ),
    "refusal with a killed node": dict(
        commands=[REFUSAL], statuses=[make_status(2)], faults=[KILLED_NODE]
    ),
    "router without a lease": dict(requests=[make_answer(12)], faults=[PAUSED_ROUTER]),
    "client of a lost router": dict(
        requests=[replace(UNAVAILABLE, client="router-0")],
        faults=[make_fault("kill router", ["router-0"])],
    ),
    "outage": dict(requests=[UNAVAILABLE], faults=[make_fault("kill everything", [])]),
    "overlapping faults of two nodes": dict(
        requests=[UNAVAILABLE],
        statuses=[make_status(5, serving_count=0)],
        faults=[make_fault("kill node + pause node", ["node-0", "node-1"])],
    ),
    "overlapping faults of both routers": dict(
        requests=[UNAVAILABLE],
        faults=[make_fault("kill store + kill routers", ["store-0", "router-0", "router-1"])],
    ),
    "min_replicas with a killed node": dict(
        statuses=[make_status(5, serving_count=1)], faults=[KILLED_NODE]
    ),
    "second rollback": dict(commands=[make_command(12, "rollback", stdout="nothing changed")]),
    "second round while a router reconnects": dict(
        requests=[RETRIED],
        faults=[make_fault("isolate router > kill router", ["router-0", "router-1"])],
    ),
    "blocklist": dict(
        requests=[make_answer(2.5), omit_ids(4.5, [BEST_ID]), omit_ids(6, [BEST_ID])],
        commands=[BLOCK, make_command(7, "blocklist", "list", stdout=f"{BEST_ID}\n")],
    ),
}

DEFECTIVE_RECORDS = {
    "P1 hits of another space's version": dict(requests=[make_answer(2, source="b1")]),
    "P1 hits of the refresh": dict(requests=[make_answer(2, source="a2")]),
    "P1 inexact scores": dict(requests=[replace(ANSWER, scores=ANSWER.scores * 1.0001)]),
    "P2 vector of the other space": dict(requests=[make_answer(2, query_space="b")]),
    "P2 space not in the request": dict(requests=[make_answer(2, spaces="b")]),
    "P2 needless fallback": dict(requests=[make_answer(12, epoch=2)]),
    "P3 listed shard": dict(requests=[replace(ANSWER, missing_shards=[1])]),
    "P3 silent shard": dict(requests=[make_answer(2, conditions={"missing_shards": SHARDS[:1]})]),
    "P3 short answer": dict(requests=[change_hits(ANSWER, np.arange(K - 1))]),
    "P3 repeated hit": dict(requests=[change_hits(ANSWER, [0, *range(K - 1)])]),
    "P4 missed hit": dict(requests=[omit_ids(2, [INNER_ID])]),
    "P4 order": dict(requests=[change_hits(ANSWER, [1, 0, *range(2, K)])]),
    "P4 replicas differ": dict(
        requests=[ANSWER, replace(ANSWER, scores=np.nextafter(ANSWER.scores, np.float32(0)))]
    ),
    "P5 batch": dict(requests=[make_answer(10.5), make_answer(10.5, "b1")]),
    "P5 min_epoch": dict(requests=[make_answer(2, min_epoch=2)]),
    "P5 epoch decreases": dict(requests=[make_answer(10.2, "b1"), make_answer(10.4)]),
    "P5 status epoch decreases": dict(statuses=[make_status(10.2, "b1"), make_status(10.4)]),
    "P5 answer before activation": dict(requests=[make_answer(5, "b1")]),
    "P5 status before activation": dict(statuses=[make_status(5, "b1")]),
    "P5 repeated epoch": dict(
        requests=[replace(make_answer(10.5, "b1"), epoch=1, version_epoch=1)]
    ),
    "P5 old epoch after active": dict(requests=[make_answer(12)]),
    "P5 old epoch in a fault that keeps the lease": dict(
        requests=[make_answer(12)],
        faults=[make_fault("cut_from_nodes router", ["router-0"], 9, 19)],
    ),
    "P5 old epoch with a new lease": dict(
        requests=[make_answer(14)], statuses=[make_status(13, "b1")], faults=[PAUSED_ROUTER]
    ),
    "P6 cold replica": dict(
        statuses=[make_status(4), make_status(5, serving_count=3)],
        faults=[make_fault("cold nodes", ["node-2"])],
    ),
    "P6 cold replica beside the old version of its shard": dict(
        statuses=[make_status(4), make_status(5, replicas=REPLICAS_OF_BOTH_SPACES)],
        faults=[make_fault("cold nodes", ["node-0"])],
    ),
    "P7 index bytes": dict(statuses=[make_status(2, index_bytes=LIMIT_BYTES + 1)]),
    "P7 index bytes above a lowered limit": dict(
        statuses=[make_status(2), make_status(3, index_memory_limit_bytes=10)]
    ),
    "P7 peak": dict(statuses=[make_status(2, peak_index_bytes=LIMIT_BYTES + 1)]),
    "P7 resident set": dict(statuses=[make_status(2, resident_set_bytes=1 << 30)]),
    "P7 resident set of another server": dict(
        statuses=[LARGE_SERVER], faults=[DISRUPTION], requests=[make_answer(5)]
    ),
    "P7 refusal beside a staged version": dict(
        commands=[REFUSAL], statuses=[STAGED_STATUS], faults=[KILLED_NODE]
    ),
    "P7 replicas in one zone": dict(statuses=[make_status(2, zone="zone-0")]),
    "P7 needless refusal": dict(commands=[REFUSAL]),
    "P7 refusal with a slow node": dict(
        commands=[REFUSAL], faults=[make_fault("slow node", ["node-1"])]
    ),
    "P7 refusal at a limit of 2x": dict(
        commands=[REFUSAL],
        statuses=[make_status(2, index_memory_limit_bytes=2 * LIMIT_BYTES)],
        faults=[KILLED_NODE],
    ),
    "P7 min_replicas": dict(statuses=[make_status(2, serving_count=1)]),
    "P7 min_replicas with a killed node": dict(
        statuses=[make_status(5, serving_count=0)], faults=[KILLED_NODE]
    ),
    "P7 min_replicas in redundant overlapping faults": dict(
        statuses=[make_status(5, serving_count=0)], faults=[REDUNDANT_FAULTS]
    ),
    "P8 redundant overlapping faults": dict(requests=[UNAVAILABLE], faults=[REDUNDANT_FAULTS]),
    "P8 second round": dict(requests=[RETRIED], faults=[KILLED_NODE]),
    "P8 shed in a second round": dict(requests=[replace(SHED, round_count=2)], faults=[OVERLOAD]),
    "P8 no fault": dict(requests=[UNAVAILABLE]),
    "P8 unavailable in an overload": dict(requests=[UNAVAILABLE], faults=[OVERLOAD]),
    "P8 shed after an overload": dict(requests=[SHED], faults=[OVERLOAD | {"end_time": 4}]),
    "P8 successive faults": dict(
        requests=[UNAVAILABLE], faults=[make_fault("pause node > kill node", ["node-0", "node-1"])]
    ),
    "P8 lost router": dict(
        requests=[UNAVAILABLE], faults=[make_fault("kill router", ["router-0"])]
    ),
    "P8 retired while in use": dict(requests=[make_request(15, "a", code="FAILED_PRECONDITION")]),
    "P11 slow": dict(faults=[DISRUPTION], requests=[replace(ANSWER, send_time=5, end_time=6)]),
    "P11 slow in one space, beside a wait for an activation": dict(
        faults=[make_fault("disrupt routers", ["router-0"], 3, 8)],
        requests=[replace(make_answer(5, spaces="a"), end_time=6), WAITING_ANSWER],
    ),
    "P11 shed": dict(
        faults=[DISRUPTION],
        requests=[make_answer(5), make_request(5, "b", code="RESOURCE_EXHAUSTED")],
    ),
    "P9 lost activation": dict(statuses=[make_status(12)]),
    "P9 lost blocklist": dict(commands=[BLOCK, make_command(7, "blocklist", "list")]),
    "P9 stuck rollout": dict(errors=["timeout"]),
    "P10 accepted": dict(commands=[make_command(5, "rollout", "corrupt", must_fail=True)]),
    "P12 leak while the control plane is cut off": dict(
        requests=[make_answer(6)],
        commands=[BLOCK],
        faults=[make_fault("split control_plane", ["etcd-0"], 1)],
    ),
    "P10 second rollback": dict(commands=[make_command(12, "rollback", stdout="active, epoch 3")]),
    "P12 leak just after the command": dict(requests=[make_answer(3.01)], commands=[BLOCK]),
    "P12 leak without a lease": dict(
        requests=[make_answer(3.5)],
        commands=[BLOCK],
        faults=[make_fault("pause router", ["router-0"], 1)],
    ),
    "P12 leak without a lease during overlapping faults": dict(
        requests=[make_answer(3.5)],
        commands=[BLOCK],
        faults=[make_fault("isolate router + kill etcd_leader", ["router-0", "etcd-0"], 1)],
    ),
    "P12 leak without a lease during an outage": dict(
        requests=[make_answer(3.5)],
        commands=[BLOCK],
        faults=[make_fault("kill everything", ["router-0"], 1)],
    ),
    "P12 leak with a new lease": dict(
        requests=[make_answer(3.5)],
        statuses=[make_status(3.2)],
        commands=[BLOCK],
        faults=[make_fault("kill everything", ["router-0"], 1)],
    ),
    "P12 leak without a lease, after another id's removal": dict(
        requests=[make_answer(3.5)],
        commands=[BLOCK, make_command(3.2, "blocklist", "remove", "7")],
        faults=[make_fault("pause router", ["router-0"], 1)],
    ),
    "P12 leak": dict(requests=[make_answer(6)], commands=[BLOCK]),
}


@pytest.mark.parametrize("name", CORRECT_RECORDS)
def test_correct_record_passes(name):
    assert list_broken_promises(**CORRECT_RECORDS[name]) == set()


@pytest.mark.parametrize("name", DEFECTIVE_RECORDS)
def test_defect_breaks_its_promise(name):
    assert list_broken_promises(**DEFECTIVE_RECORDS[name]) == {name.split()[0]}


def test_removal_does_not_bind_routers_that_are_cut_off_from_etcd():
    faults = [make_fault("split control_plane", ["etcd-0"], 3.5)]
    assert not list_broken_promises([omit_ids(8, [BEST_ID])], [], [BLOCK, UNBLOCK], faults=faults)


def test_removal_binds_a_router_that_has_a_lease_during_a_fault_of_etcd():
    faults = [make_fault("kill etcd_leader", ["etcd-0"], 3.5)]
    answers, statuses = [omit_ids(8, [BEST_ID])], [make_status(6)]
    assert list_broken_promises(answers, statuses, [BLOCK, UNBLOCK], faults=faults)


@pytest.mark.parametrize("name", ["index_bytes", "peak_index_bytes"])
def test_excess_of_changes_breaks_p7(name):
    status = make_status(2, live_bytes=10, **{name: LIMIT_BYTES + 1})
    assert list(check_memory_limit(Record([], [status], [])))


def test_answer_of_a_bad_version_breaks_p10():
    assert "P10" in list_broken_promises([replace(ANSWER, version="corrupt")])


@pytest.mark.parametrize("busy_attempts", [[], [BLOCK | {"start_time": 1.5, "exit_status": 75}]])
def test_id_must_return_after_its_removal_from_the_blocklist(busy_attempts):
    commands = [*busy_attempts, BLOCK, UNBLOCK]
    assert list_broken_promises([omit_ids(4.9, [BEST_ID])], commands=commands) == set()
    assert list_broken_promises([omit_ids(5.01, [BEST_ID])], commands=commands) != set()


@pytest.mark.parametrize(
    ("answer_count", "lost_fraction", "lossy_shards", "expected_promises"),
    [
        (400, 0.02, range(4), set()),
        (400, 0.055, range(4), {"P4"}),
        (400, 0.1, range(4), {"P4"}),
        (400, 0.2, REFRESHED_SHARDS[:1], {"P4"}),
        (60, 0.02, range(4), set()),
        (60, 0.1, range(4), {"P4"}),
        (49, 0, range(4), {"P4"}),
        (0, 0, range(4), {"P4"}),
    ],
)
def test_recall_of_ivf(answer_count, lost_fraction, lossy_shards, expected_promises):
    catalog = DATASET.catalogs["a1"]
    random = np.random.default_rng(0)
    answers = []
    for index in range(answer_count):
        is_lost = np.isin(catalog.shards, lossy_shards) & (random.random(1200) < lost_fraction)
        conditions = {"exclude_ids": catalog.ids[is_lost]}
        answers.append(make_answer(2, query_index=index, conditions=conditions))
    assert list_broken_promises(answers, dataset=IVF_DATASET) == expected_promises


def make_lossy_answers(time, version, answer_count, lost_count):
    answers = []
    for index in range(answer_count):
        conditions = {"exclude_ids": make_answer(time, version, query_index=index).ids[:lost_count]}
        answers.append(make_answer(time, version, query_index=index, conditions=conditions))
    return answers


@pytest.mark.parametrize(("lost_count", "expected_promises"), [(2, set()), (4, {"P4"})])
def test_recall_of_a_version_with_few_answers(lost_count, expected_promises):
    answers = make_lossy_answers(2, "a1", 400, 0) + make_lossy_answers(12, "b1", 15, lost_count)
    assert list_broken_promises(answers, dataset=IVF_DATASET) == expected_promises


@pytest.mark.parametrize(("low_count", "expected_promises"), [(4, set()), (20, {"P4"})])
def test_first_percentile_of_recall(low_count, expected_promises):
    answers = make_lossy_answers(2, "a1", 400, 0) + make_lossy_answers(2, "a1", low_count, 5)
    assert list_broken_promises(answers, dataset=IVF_DATASET) == expected_promises


COLD_FAULT = make_fault("cold nodes", ["node-0"]) | dict(
    phase="staging", change="new_space", command_delay_s=1, duration_s=6
)
COVERED_RECORD = Record(
    requests=[make_answer(5, log_position=1)],
    statuses=[make_status(4), make_status(5, replicas=REPLICAS_OF_BOTH_SPACES)],
    commands=[],
    writes=[Write("stream-0", 4, 4.1, 1, waits_until_visible=True)],
    faults=[COLD_FAULT],
    clients=["both"],
)


@pytest.mark.parametrize(
    ("fields", "expected_promises"),
    [
        ({}, set()),
        ({"statuses": []}, {"P6", "P7"}),
        ({"statuses": [make_status(4), make_status(5)]}, {"P6"}),
        ({"faults": []}, {"P8"}),
        ({"clients": ["both", "batch"]}, {"P8"}),
        ({"requests": [replace(ANSWER, log_position=1), SHED], "faults": [OVERLOAD]}, {"P8"}),
        ({"writes": [Write("stream-0", 1, 1.1, 1, waits_until_visible=True)]}, {"P14"}),
        ({"requests": [make_answer(5)]}, {"P14"}),
    ],
)
def test_record_without_samples_fails(fields, expected_promises):
    violations = check_coverage(replace(COVERED_RECORD, **fields))
    assert {violation.promise for violation in violations} == expected_promises


def list_performance_promises(requests, fault):
    record = Record(requests, [], [], [fault])
    return {violation.promise for check in PERFORMANCE_CHECKS for violation in check(record)}


@pytest.mark.parametrize(("latency_s", "expected_promises"), [(0.025, set()), (0.035, {"P11"})])
def test_latency_budget_of_the_long_form(latency_s, expected_promises):
    answer = replace(make_answer(5), end_time=5 + latency_s)
    assert list_performance_promises([answer], DISRUPTION) == expected_promises


@pytest.mark.parametrize(
    ("figures", "shed_time", "expected_promises"),
    [
        ({}, 7.9, set()),
        ({}, 8.1, {"P8"}),
        ({"busy_fraction": 0.94}, 5, {"P8"}),
        ({"useful_fraction": 0.94}, 5, {"P8"}),
        ({"p99_ms": 150, "contention_factor": 1.5}, 5, set()),
        ({"p99_ms": 101}, 5, {"P8"}),
        ({"timeout_count": 1}, 5, {"P8"}),
    ],
)
def test_goodput_at_twice_the_capacity(figures, shed_time, expected_promises):
    limits = {"busy_fraction": 0.95, "useful_fraction": 0.95, "contention_factor": 1}
    limits |= {"p99_ms": 100, "timeout_count": 0}
    fault = make_fault("overload_twice routers", [])
    fault |= {"healing_time": 6, "measurements": {"overload_twice": limits | figures}}
    requests = [make_request(shed_time, code="RESOURCE_EXHAUSTED")]
    assert list_performance_promises(requests, fault) == expected_promises

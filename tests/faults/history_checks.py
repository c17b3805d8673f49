"""P5 to P10, and P12: the order of commands, answers and statuses. Each check yields Violations."""

import bisect
import itertools
import math
from collections import Counter, defaultdict

import numpy as np

from faults.answer_checks import BlocklistHistory
from faults.isolation_checks import OVERLOAD_CODES, check_isolation
from faults.record import (
    LEASE_PRESERVING_ACTIONS,
    REPLICA_PRESERVING_ACTIONS,
    Violation,
    find_barrier_time,
    get_action,
    is_overload,
    list_targets,
    list_versions,
)
from faults.residency import has_resident_space, map_resident_intervals
from faults.workload import PADDING_IDS, SHORTFALL_MESSAGE

# A node's memory apart from its index bytes: code, threads, buffers and the allocator's slack.
MAX_OVERHEAD_BYTES = 160 << 20
# The limit on a router's request buffers (docs/reference/api.md). Only disruptive clients reach it.
MAX_BUFFER_BYTES = 512 << 20
# After these a router still has to answer every query by itself.
ROUTER_PRESERVING_ACTIONS = {
    "disrupt",
    "step_clock",
    "cut_from_etcd",
    "straggle",
    "delay",
    "slow",
    "cold",
    "overload",
    "reclaim_memory",
}


def find_regressions(observations):
    """observations are (start_time, end_time, epoch, item), ordered by start_time.

    Yields each item whose epoch is below that of one that had ended before it started.
    """
    ended = sorted(observations, key=lambda observation: observation[1])
    end_times = [observation[1] for observation in ended]
    highest_epochs = [0, *itertools.accumulate((observation[2] for observation in ended), max)]
    for start_time, _, epoch, item in observations:
        highest_epoch = highest_epochs[bisect.bisect_left(end_times, start_time)]
        if epoch < highest_epoch:
            yield item, highest_epoch


def check_epoch_order(record):
    """P5: min_epoch holds, and the epochs of one router, or of the status, never decrease."""
    by_router = defaultdict(list)
    for answer in record.list_answers():
        by_router[answer.router].append((answer.send_time, answer.end_time, answer.epoch, answer))
        if answer.epoch < answer.min_epoch:
            yield answer.make_violation("P5", f"min_epoch was {answer.min_epoch}")
    for observations in by_router.values():
        for answer, epoch in find_regressions(observations):
            yield answer.make_violation("P5", f"the router had already answered at epoch {epoch}")
    samples = [
        (status["start_time"], status["end_time"], status["epoch"], status)
        for status in record.statuses
    ]
    for status, epoch in find_regressions(samples):
        message = f"the status from {status['leader']} has epoch {status['epoch']} after {epoch}"
        yield Violation("P5", status["start_time"], message)


def check_batches(record):
    """P5: the queries of one BatchSearch call, which share their times, have one epoch."""
    epochs = {}
    for answer in record.list_answers():
        call = (answer.client, answer.send_time, answer.end_time)
        if epochs.setdefault(call, answer.epoch) != answer.epoch:
            yield answer.make_violation("P5", f"its batch also has epoch {epochs[call]}")


def get_first_attempt(record, command):
    """A failed attempt may have taken effect before the repetition that succeeded."""
    for earlier in reversed(record.commands[: record.commands.index(command)]):
        if earlier["exit_status"] == 0 or earlier["arguments"] != command["arguments"]:
            break
        command = earlier
    return command


def check_epoch_versions(record):
    """P5 and P2: each command creates one epoch, which names its version wherever it appears."""
    activations = record.list_activations()
    # The last command may have taken effect although it failed.
    activations += [
        command
        for command in record.commands[-1:]
        if "activated_version" in command and command["exit_status"] != 0
    ]

    start_times = [get_first_attempt(record, command)["start_time"] for command in activations]

    def is_activated(version, epoch, time):
        if not 1 <= epoch <= len(activations):
            return False
        command = activations[epoch - 1]
        return command["activated_version"] == version and start_times[epoch - 1] <= time

    def list_epochs(alias, last_epoch):
        """Omits the epochs of other aliases. alias is None for the default one."""
        return [
            epoch
            for epoch in range(1, last_epoch + 1)
            if epoch > len(activations) or activations[epoch - 1].get("alias") == alias
        ]

    def is_chosen_version(answer):
        if len(answer.vectors) != 1:
            return answer.version_epoch in list_epochs(None, answer.epoch)[-1:]
        alias = activations[answer.version_epoch - 1].get("alias")
        return answer.version_epoch in list_epochs(alias, answer.epoch)[-2:]

    for answer in record.list_answers():
        if not is_activated(answer.version, answer.version_epoch, answer.end_time):
            message = f"no command had activated the version as epoch {answer.version_epoch}"
            yield answer.make_violation("P5", message)
        elif not is_chosen_version(answer):
            message = f"version_epoch {answer.version_epoch} is not the version to choose"
            yield answer.make_violation("P2", message)
    for status in record.statuses:
        active = status["active"]
        epoch = max(list_epochs(None, status["epoch"]), default=0)
        if active and not is_activated(active["version"], epoch, status["end_time"]):
            message = f"no command had activated {active['version']} as epoch {epoch}"
            yield Violation("P5", status["start_time"], message)


def check_activation_barrier(record):
    """P5: once a command has reported active, a router with a lease uses no older epoch."""
    for router in {request.router for request in record.requests}:
        barrier_times = [
            find_barrier_time(record, command, router) for command in record.list_activations()
        ]
        for answer in record.list_answers():
            later_times = barrier_times[answer.epoch :]
            if answer.router == router and min(later_times, default=math.inf) < answer.send_time:
                yield answer.make_violation("P5", "a later epoch had been reported active")


def get_last_state(replica):
    """A node without a lease may only have lost etcd, so its routable replicas count as serving."""
    return "serving" if replica["state"] == "down" and replica["routable"] else replica["state"]


def list_replicas(status, state=None):
    return {
        (node["name"], replica["version"], replica["shard"])
        for node in status["nodes"]
        for replica in node["replicas"]
        if state in (None, get_last_state(replica))
    }


def list_cold_replicas(record, fault, state=None):
    """Returns (time, node, version, shard) for the replicas that were assigned during the fault."""
    statuses = [
        status
        for status in record.statuses
        if fault["injection_time"] < status["start_time"]
        and status["end_time"] < fault["healing_time"]
    ]
    # By space, because a refresh lists its base's warm replicas as its own.
    known_replicas = {
        (node, version[0], shard)
        for status in statuses[:1]
        for node, version, shard in list_replicas(status)
    }
    return [
        (status["start_time"], node, version, shard)
        for status in statuses
        for node, version, shard in list_replicas(status, state)
        if node in fault["targets"] and (node, version[0], shard) not in known_replicas
    ]


def check_warm_first(record):
    """P6: a replica that is assigned while nodes load cold ones does not serve until that ends."""
    for fault in record.faults:
        if get_action(fault) == "cold":
            for time, node, version, shard in list_cold_replicas(record, fault, "serving"):
                message = f"{node} serves the cold shard {shard} of version {version}"
                yield Violation("P6", time, message)


def check_memory_limit(record):
    """P7: index bytes stay within the limit, and the resident set within a constant of it.

    A node that is short of memory reports a lower limit, which its earlier peak may exceed.
    """
    highest_limits = Counter()
    for status in record.statuses:
        buffer_limits = {
            name: MAX_BUFFER_BYTES
            for fault in record.list_faults(status["start_time"], status["end_time"])
            if get_action(fault) == "disrupt"
            for name in list_targets(fault, "router")
        }
        for node in status["nodes"]:
            overhead_bytes = MAX_OVERHEAD_BYTES + buffer_limits.get(node["name"], 0)
            current_limit = node["index_memory_limit_bytes"]
            highest_limits[node["name"]] = max(highest_limits[node["name"]], current_limit)
            for name, limit_bytes in [
                ("index_bytes", current_limit),
                ("peak_index_bytes", highest_limits[node["name"]]),
                ("resident_set_bytes", current_limit + overhead_bytes),
            ]:
                if node[name] > limit_bytes:
                    message = f"{node['name']} has {name}={node[name]}, limit {limit_bytes}"
                    yield Violation("P7", status["start_time"], message)


def check_min_replicas(record):
    """P7: each shard in use serves from min_replicas zones, less one while nodes have failed."""
    for status in record.statuses:
        required_count = status["min_replicas"]
        for fault in record.list_faults(status["start_time"], status["end_time"]):
            if list_targets(fault, "node") and get_action(fault) not in REPLICA_PRESERVING_ACTIONS:
                required_count = (
                    0 if is_outage(fault) else min(required_count, status["min_replicas"] - 1)
                )
        zones = {node["name"]: node["zone"] for node in status["nodes"]}
        serving = {(zones[node], *replica) for node, *replica in list_replicas(status, "serving")}
        counts = Counter((version, shard) for _, version, shard in serving)
        for version in list_versions(status, "active", "previous"):
            count, shard = min(
                (counts[version["version"], shard], shard)
                for shard in range(version["shard_count"])
            )
            if count < required_count:
                message = f"shard {shard} of {version['version']} serves from {count} zones"
                yield Violation("P7", status["start_time"], message)


def check_refusals(record):
    """P7: a rollout lacks memory only with failed nodes, and never at a limit of 2x."""
    for command in record.commands:
        if SHORTFALL_MESSAGE not in command["stderr"]:
            continue
        has_lost_nodes = any(
            list_targets(fault, "node") and get_action(fault) not in LEASE_PRESERVING_ACTIONS
            for fault in record.list_faults(command["start_time"], command["end_time"])
        )
        must_fit = any(map(has_memory_for_two_versions, record.statuses))
        if not has_lost_nodes or must_fit:
            yield Violation("P7", command["start_time"], command["stderr"].strip())


def has_memory_for_two_versions(status):
    limit_bytes = sum(node["index_memory_limit_bytes"] for node in status["nodes"])
    active = status["active"]
    return bool(active) and limit_bytes >= 2 * status["replicas"] * active["index_bytes"]


def is_outage(fault):
    """Returns whether the fault can leave no router, or a shard without a replica.

    The control plane and the store answer no query, so their overlapping faults excuse nothing.
    """
    if get_action(fault) != "compound":
        return fault["fault"] == "kill everything"
    return any(len(fault["zones"][role]) > 1 for role in ("node", "router"))


def requires_reconnection(fault):
    """Returns whether a router is lost while another may still be reconnecting to its nodes."""
    is_succession = get_action(fault) == "succession" and fault["fault"].startswith("isolate ")
    return is_succession and len(list_targets(fault, "router")) > 1


def check_availability(record):
    """P8: a query fails only in an outage, for an absent space, or with its one router.

    During an overload it may also be shed or late. A query that needed a second round counts as
    failed, unless a router was lost just after another one's partition.
    """
    intervals = map_resident_intervals(record)
    for request in record.requests:
        if request.code == "OK" and request.round_count == 1:
            continue
        faults = record.list_faults(request.send_time, request.end_time)
        if request.code == "OK" and any(map(requires_reconnection, faults)):
            continue
        is_shed = request.code in OVERLOAD_CODES and request.round_count == 1
        if is_shed and any(map(is_overload, faults)):
            continue
        is_resident = has_resident_space(request, intervals)
        has_lost_router = any(
            request.client in fault["targets"]
            and get_action(fault) not in ROUTER_PRESERVING_ACTIONS
            for fault in faults
        )
        if is_resident and not has_lost_router and not any(map(is_outage, faults)):
            message = f"{request.code} in round {request.round_count}: {request.message}"
            yield request.make_violation("P8", message)


def check_durability(record):
    """P9: acknowledged commands stay in effect, and the cluster finishes every change."""
    for message in record.errors:
        yield Violation("P9", record.commands[-1]["start_time"], message)
    end_times = [command["end_time"] for command in record.list_activations()]
    for status in record.statuses:
        if status["epoch"] < (epoch := bisect.bisect(end_times, status["start_time"])):
            message = f"the status has epoch {status['epoch']} after {epoch} was acknowledged"
            yield Violation("P9", status["start_time"], message)
    blocklist = BlocklistHistory(record)
    padding_ids = frozenset()
    for command in record.commands:
        if command["arguments"][:2] == ["blocklist", "replace"]:
            padding_ids = PADDING_IDS
        if command["arguments"] == ["blocklist", "list"] and command["exit_status"] == 0:
            listed_ids = set(map(int, command["stdout"].split()))
            expected_ids = blocklist.get_state(command["start_time"]) | padding_ids
            if differing_ids := listed_ids ^ expected_ids:
                message = f"the blocklist differs from the acknowledged one in {differing_ids}"
                yield Violation("P9", command["start_time"], message)


def check_containment(record):
    """P10: a bad version's rollout fails, and a rollback of an inactive version changes nothing.

    check_labels sees to it that no bad version answers, and check_epoch_versions that neither
    command starts an epoch.
    """
    for command in record.commands:
        if command["must_fail"] and command["exit_status"] == 0:
            yield Violation("P10", command["start_time"], f"{command['arguments']} succeeded")
        if command["arguments"][0] != "rollback" or "activated_version" in command:
            continue
        if command["exit_status"] == 0 and "nothing changed" not in command["stdout"]:
            message = f"{command['arguments']} printed {command['stdout']!r}"
            yield Violation("P10", command["start_time"], message)


def check_takedowns(record):
    """P12: from the moment that `blocklist add` exits 0, no router returns the ids."""
    changes = [command for command in record.commands if command["arguments"][0] == "blocklist"]
    answers = defaultdict(list)
    for answer in sorted(record.list_answers(), key=lambda answer: answer.send_time):
        answers[answer.router].append(answer)
    for index, change in enumerate(changes):
        if change["arguments"][1] != "add" or change["exit_status"] != 0:
            continue
        removals = [item for item in changes[index:] if item["arguments"][1] == "remove"]
        for router_answers in answers.values():
            first = bisect.bisect(
                router_answers, change["end_time"], key=lambda answer: answer.send_time
            )
            for item_id in change["arguments"][2:]:
                removal_time = find_removal_time(removals, item_id)
                for answer in itertools.islice(router_answers, first, None):
                    if answer.send_time > removal_time:
                        break
                    if answer.end_time < removal_time and np.uint64(item_id) in answer.ids:
                        yield answer.make_violation("P12", f"id {item_id} had been taken down")


def find_removal_time(removals, item_id):
    return next((item["start_time"] for item in removals if item_id in item["arguments"]), math.inf)


HISTORY_CHECKS = [
    check_epoch_order,
    check_batches,
    check_epoch_versions,
    check_activation_barrier,
    check_warm_first,
    check_memory_limit,
    check_min_replicas,
    check_refusals,
    check_availability,
    check_durability,
    check_containment,
    check_isolation,
    check_takedowns,
]

"""Runs one scenario and writes its record."""

import contextlib
import json
import math
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from random import Random

from harness import wait_until
from harness.binary import BINARY

from faults.catalog_fields import REQUEST_KINDS
from faults.dataset import Dataset, DatasetOptions
from faults.deployment import Deployment
from faults.injection import ACTIONS, TARGETS, back_up_disks
from faults.recall_checks import MIN_ANSWER_COUNT
from faults.record import list_versions
from faults.recorder import Recorder
from faults.workload import CommandError, Operator
from faults.writer import Writer

RECOVERY_TIMEOUT_S = 120
# No status shows the connections of clients to routers and of routers to nodes. They must be
# restored this long after a fault is healed.
RECONNECTION_TIMEOUT_S = 3
# Between the injections of the parts of a compound fault, and between their healings.
MAX_PART_INTERVAL_S = 3
# From the healing of a fault to the injection of its successor.
MAX_SUCCESSION_INTERVAL_S = 0.3
# The clients continue this long after the last fault's writes have been reported visible.
# The catalog client has the rate of one client for this many kinds of requests.
KINDS_PER_CLIENT = 8
FINAL_LOAD_DURATION_S = 0.5
# Shorter than the default, so that a fault of LONG_DURATION_S outlasts it.
IDLE_PERIOD = "3s"
# The kinds are drawn at random, so this gives each of them MIN_ANSWER_COUNT with a wide margin.
MIN_CATALOG_ANSWER_COUNT = 2 * MIN_ANSWER_COUNT * len(REQUEST_KINDS)
# The controller's default.
MIN_REPLICAS = 2
MAX_THRESHOLD_SHARE = 0.99


def run_scenario(scenario, seed, directory, every_phase=False):
    """Writes the record and the servers' logs to directory, which must be empty."""
    options = DatasetOptions(seed=seed, **scenario.dataset)
    dataset = Dataset(options)
    (directory / "dataset.json").write_text(json.dumps(asdict(options)))
    episodes = scenario.draw_episodes(Random(f"{scenario.name} {seed}"), every_phase)
    segment_size_bytes = dataset.write_files(directory, {episode.change for episode in episodes})
    replicas_per_node = math.ceil(scenario.replicas * options.shard_count / scenario.node_count)
    replicas_per_node *= 2 if scenario.has_two_aliases else 1
    segment_bytes = replicas_per_node * segment_size_bytes
    change_bytes = replicas_per_node * dataset.write_plan.estimate_shard_bytes()
    try:
        with Deployment(
            directory, scenario.node_count, scenario.store == "s3", scenario.uses_servers
        ) as deployment:
            deployment.start(
                directory / "store",
                list_server_flags(scenario, segment_bytes, change_bytes),
                adjustable_clocks=any("step_clock" in fault for fault in scenario.faults),
            )
            ScenarioRun(scenario, seed, directory, deployment, dataset).run_episodes(episodes)
    finally:
        shutil.rmtree(directory / "data", ignore_errors=True)
        shutil.rmtree(directory / "store")


def compute_memory_limit(scenario, segment_bytes, change_bytes):
    """Adds memory for changes, but never so much that a rollout is no longer rationed.

    Below the first threshold, staging evicts replicas. Below the second, only one version is whole.
    """
    thresholds = [1 + MIN_REPLICAS / scenario.replicas, 2, math.inf]
    threshold = min(value for value in thresholds if value > scenario.memory_factor)
    limit_bytes = scenario.memory_factor * (segment_bytes + change_bytes)
    return int(min(limit_bytes, MAX_THRESHOLD_SHARE * threshold * segment_bytes))


def list_server_flags(scenario, segment_bytes, change_bytes):
    return {
        "controller": {
            "replicas": scenario.replicas,
            "repair_grace_period": scenario.repair_grace_period,
            "idle_period": IDLE_PERIOD,
        },
        "router": {"threads": scenario.router_thread_count},
        "node": {
            "threads": 1,
            "index_memory_limit": compute_memory_limit(scenario, segment_bytes, change_bytes),
            "staging_rate": scenario.staging_rate_factor * segment_bytes,
            "enable_fault_injection": True,
        },
    }


def list_cluster_warnings(status):
    """Omits the warnings about requests that the workload sends to be refused."""
    request_messages = {
        problem["message"]
        for problem in status["problems"]
        if problem["name"] in ("wrong_space", "requests_rejected")
    }
    return [message for message in status["warnings"] if message not in request_messages]


def has_exact_replica_count(status):
    versions = list_versions(status, "active")
    replica_counts = {version["min_serving_replica_count"] for version in versions}
    segment_bytes = sum(node["index_bytes"] - node["live_bytes"] for node in status["nodes"])
    version_bytes = sum(version["index_bytes"] for version in versions)
    return (
        replica_counts == {status["replicas"]}
        and segment_bytes == status["replicas"] * version_bytes
    )


class ScenarioRun:
    def __init__(self, scenario, seed, directory, deployment, dataset):
        self._scenario = scenario
        self._seed = seed
        self._directory = directory
        self._deployment = deployment
        self._recorder = Recorder(
            directory,
            [*deployment.client_host.command_prefix, "setpriv", "--pdeathsig=KILL", str(BINARY)],
            [controller.grpc_address for controller in deployment.controllers],
            {router.name: router.grpc_address for router in deployment.routers},
        )
        self._has_attributes = dataset.options.has_attributes
        self._dimension = dataset.options.dimension
        self._writer = Writer(
            self._recorder,
            directory,
            deployment.client_host.command_prefix,
            [router.http_address for router in deployment.routers],
        )
        self._operator = Operator(
            self._recorder,
            self._writer,
            dataset.blocklist_candidates,
            Random(seed),
            self._has_attributes,
        )

    def run_episodes(self, episodes):
        scenario = self._scenario
        self._wait_for_status(self._has_every_member, "every node and router")
        self._operator.create_spaces(self._directory, self._dimension)
        self._operator.activate_first_version()
        if scenario.has_two_aliases:
            self._operator.activate_second_alias()
        self._wait_for_status(self._is_steady, "the steady state")
        if any("old_disk" in fault for fault in scenario.faults):
            back_up_disks(self._deployment)
        self._recorder.start_clients(
            self._directory, scenario.qps_per_client, scenario.k, self._seed
        )
        if self._has_attributes:
            addresses = {router.name: router.http_address for router in self._deployment.routers}
            qps = scenario.qps_per_client * len(REQUEST_KINDS) / KINDS_PER_CLIENT
            self._recorder.start_catalog_client(
                self._directory, addresses, qps, scenario.k, self._seed
            )
        self._writer.start_stream()
        try:
            for index, episode in enumerate(episodes):
                self._run_episode(episode, Random(f"{scenario.name} {self._seed} {index}"))
            self._writer.send_stream_write(waits_until_visible=True)
            time.sleep(FINAL_LOAD_DURATION_S)
            if self._has_attributes:
                wait_until(self._has_catalog_answers, "catalog answers", interval_s=0.5)
        except (CommandError, TimeoutError) as error:
            self._recorder.record_event("error", message=f"{episode}: {error}")
        finally:
            self._writer.stop_stream()
            self._recorder.stop_clients()
        self._deployment.save_metrics()
        for server in self._deployment.servers:
            if (exit_status := server.get_exit_status()) is not None:
                message = f"{server.name} exited with status {exit_status}"
                self._recorder.record_event("error", message=message)

    def _run_episode(self, episode, random):
        self._writer.send_stream_write(waits_until_visible=True)
        steps = self._operator.apply_change(episode.change, episode.phase)
        while next(steps) != episode.phase:
            pass
        status = self._wait_for_status(bool, "a leader")
        parts = []
        for action, target in map(str.split, re.split("[+>]", episode.fault)):
            servers = TARGETS[target](self._deployment, random, status)
            while ">" in episode.fault and any(set(servers) & set(other) for _, other in parts):
                servers = TARGETS[target](self._deployment, random, status)
            parts.append((action, servers))

        def finish_change():
            time.sleep(max(0, episode.command_delay_s))
            list(steps)

        with ThreadPoolExecutor() as executor:
            change = executor.submit(finish_change)
            time.sleep(max(0, -episode.command_delay_s))
            self._inject_fault(episode, parts, random)
            change.result()
        self._wait_for_status(self._is_steady, "the steady state")

    def _inject_fault(self, episode, parts, random):
        # An overload takes no server away, so it excuses no server's failure.
        servers = [server for action, part in parts if "overload" not in action for server in part]
        times, measurements = {"start_time": time.time()}, {}
        try:
            with contextlib.ExitStack() as stack:
                for index, (action, part_servers) in enumerate(parts):
                    if index > 0 and ">" in episode.fault:
                        time.sleep(episode.duration_s)
                        stack.close()
                        time.sleep(random.uniform(0, MAX_SUCCESSION_INTERVAL_S))
                    elif index > 0:
                        time.sleep(random.uniform(0, MAX_PART_INTERVAL_S))
                        stack.callback(time.sleep, random.uniform(0, MAX_PART_INTERVAL_S))
                    injection = ACTIONS[action](self._deployment, part_servers, random)
                    if (result := stack.enter_context(injection)) is not None:
                        measurements[action] = result
                times["injection_time"] = time.time()
                time.sleep(episode.duration_s)
                times["healing_time"] = time.time()
            if any(server.roles & {"router", "node"} for _, part in parts for server in part):
                time.sleep(RECONNECTION_TIMEOUT_S)
            self._wait_for_status(self._has_recovered, "the recovery")
        finally:
            self._recorder.record_event(
                "fault",
                **asdict(episode),
                targets=[server.name for server in servers],
                zones={
                    role: sorted({server.zone for server in servers if role in server.roles})
                    for role in ("node", "router")
                },
                measurements=measurements,
                **times,
                end_time=time.time(),
            )

    def _wait_for_status(self, condition, description):
        def check_status():
            status = self._recorder.sample_status()
            return status and condition(status) and status

        return wait_until(check_status, description, RECOVERY_TIMEOUT_S, interval_s=0.1)

    def _has_catalog_answers(self):
        log = (self._directory / "requests-catalog.jsonl").read_text()
        return log.count('"version_epoch"') >= MIN_CATALOG_ANSWER_COUNT

    def _has_every_member(self, status):
        live_node_count = sum(node["live"] for node in status["nodes"])
        return (live_node_count, len(status["routers"])) == (
            len(self._deployment.nodes),
            len(self._deployment.routers),
        )

    def _has_recovered(self, status):
        """A status can reflect the leases of killed processes, so this asks the servers too."""
        if not self._deployment.check_readiness(self._deployment.servers):
            return False
        status = self._recorder.sample_status()
        return (
            status
            and self._has_every_member(status)
            and all(router["epoch_confirmed"] for router in status["routers"])
            and not list_cluster_warnings(status)
        )

    def _is_steady(self, status):
        return (
            self._has_every_member(status)
            and not list_versions(status, "previous", "next")
            and has_exact_replica_count(status)
        )

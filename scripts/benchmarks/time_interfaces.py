#!/usr/bin/python3
"""Times each search feature through gRPC, HTTP, the Python clients and the command line.

Prints Markdown tables of the median milliseconds per call, with one call at a time. The gRPC and
HTTP columns send a prepared request over an open connection and do not parse the response.
Run it with PYTHONPATH=python.
"""

import argparse
import asyncio
import http.client
import re
import statistics
import tempfile
import time
from collections.abc import Callable, Iterable, Mapping
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

import grpc
import lockstep
import numpy as np
from google.protobuf import json_format
from local_cluster import LocalCluster, start_cluster
from lockstep.v1 import search_pb2
from tagged_catalog import ID_STRIDE, SPACE, build_catalog

TIMEOUT_S = 30
ROUND_COUNT = 5
ROUND_SECONDS = 0.1
Calls = Mapping[str, Callable[[], object]]


@dataclass
class Case:
    name: str
    k: int = 300
    query_count: int = 1
    any_of: list[str] = field(default_factory=list)
    exclude_ids: list[int] | list[str] = field(default_factory=list)
    item_id: int | str | None = None
    any_of_groups: list[list[str]] = field(default_factory=list)
    ranges: list[lockstep.Range] = field(default_factory=list)
    values: list[lockstep.Values] = field(default_factory=list)
    # Of one query.
    vector_count: int = 1
    group_limit: lockstep.GroupLimit | None = None
    return_attributes: list[str] = field(default_factory=list)

    def make_options(self) -> dict[str, Any]:
        """Returns the keyword arguments of a search in Python."""
        tag_filter = lockstep.TagFilter(
            any_of=self.any_of,
            any_of_groups=self.any_of_groups,
            ranges=self.ranges,
            values=self.values,
        )
        has_integers = self.exclude_ids and isinstance(self.exclude_ids[0], int)
        return {
            "filter": tag_filter
            if any([self.any_of, self.any_of_groups, self.ranges, self.values])
            else None,
            "exclude_ids": np.array(self.exclude_ids) if has_integers else self.exclude_ids or None,
            "group_limit": self.group_limit,
            "return_attributes": self.return_attributes,
        }


CASES = [
    Case("plain, k=10", k=10),
    Case("plain, k=300"),
    Case("plain, k=10,000", k=10_000),
    Case("filter, 1 tag (50% of items)", any_of=["half"]),
    Case("filter, 1 tag (0.1%)", any_of=["category:0"]),
    Case("filter, any of 500 tags (50%)", any_of=[f"category:{index}" for index in range(500)]),
    Case("exclude_ids, 10", exclude_ids=[ID_STRIDE * row for row in range(10)]),
    Case("exclude_ids, 100,000", exclude_ids=[ID_STRIDE * row for row in range(100_000)]),
    Case("item_id", item_id=7 * ID_STRIDE),
    Case("batch of 10", query_count=10),
    Case("batch of 1,000", query_count=1000),
]


def measure_medians(calls: Calls) -> list[str]:
    """Alternates between the calls, so that a change in the machine's load affects all of them."""
    latencies: dict[str, list[float]] = {name: [] for name in calls}
    for _ in range(ROUND_COUNT):
        for name, call in calls.items():
            round_end = time.perf_counter() + ROUND_SECONDS
            while (start_time := time.perf_counter()) < round_end:
                call()
                latencies[name].append(time.perf_counter() - start_time)
    return [f"{1000 * statistics.median(values):.2f}" for values in latencies.values()]


def print_row(cells: Iterable[str]) -> None:
    print("|", " | ".join(cells), "|", flush=True)


def print_table(heading: str, rows: Mapping[str, Calls]) -> None:
    columns = [heading, *next(iter(rows.values()))]
    print_row(columns)
    print("|---" * len(columns) + "|")
    for name, calls in rows.items():
        print_row([name, *measure_medians(calls)])
    print()


def format_request(message: Any) -> str:
    """An AttributeValue is a bare value."""
    text = json_format.MessageToJson(message, indent=None)
    return re.sub(r'\{"stringValue": ("[^"]*")\}', r"\1", text)


def convert_values(condition: lockstep.Values) -> dict[str, Any]:
    lists = {"any_of": condition.any_of, "none_of": condition.none_of}
    return {"attribute": condition.attribute} | {
        name: [{"string_value": str(value)} for value in values or ()]
        for name, values in lists.items()
    }


class Interfaces:
    """Makes the calls that send one Case through each interface."""

    def __init__(self, cluster: LocalCluster, queries_file: Path, runner: asyncio.Runner) -> None:
        router = cluster.list_processes("router")[0]
        addresses = lockstep.read_router_addresses(cluster.cluster_file)
        self.cluster = cluster
        self.queries_file = queries_file
        self.queries = np.load(queries_file)
        self.loop = runner.get_loop()
        self.channel = grpc.insecure_channel(
            addresses[0], [("grpc.max_receive_message_length", -1)]
        )
        self.connection = http.client.HTTPConnection(router["http_address"])
        self.client = lockstep.Client(addresses, timeout_s=TIMEOUT_S)
        self.async_client = lockstep.AsyncClient(addresses, timeout_s=TIMEOUT_S)

    def make_calls(self, case: Case) -> Calls:
        is_batch = case.query_count > 1
        queries = np.split(self.queries[: case.query_count * case.vector_count], case.query_count)
        requests = [self.make_request(case, query) for query in queries]
        message = search_pb2.BatchSearchRequest(requests=requests) if is_batch else requests[0]
        payload, body = message.SerializeToString(), format_request(message)
        method = "/lockstep.v1.SearchService/" + ("BatchSearch" if is_batch else "Search")
        call_grpc = self.channel.unary_unary(method)
        call_python = self.make_python_call(case)
        flags = self.list_search_flags(case)
        return {
            "gRPC": lambda: call_grpc(payload),
            "HTTP": lambda: self.post_json("/v1/batch_search" if is_batch else "/v1/search", body),
            "Python": lambda: call_python(self.client),
            "asyncio": lambda: self.loop.run_until_complete(call_python(self.async_client)),
            "CLI": lambda: self.cluster.run_command("search", *flags),
        }

    def make_get_calls(self, ids: list[str], directory: Path) -> Calls:
        message = search_pb2.GetItemsRequest(ids=ids, timeout_ms=1000 * TIMEOUT_S)
        payload, body = message.SerializeToString(), format_request(message)
        call_grpc = self.channel.unary_unary("/lockstep.v1.SearchService/GetItems")
        path = directory / f"ids-{len(ids)}.txt"
        path.write_text("\n".join(ids))
        return {
            "gRPC": lambda: call_grpc(payload),
            "HTTP": lambda: self.post_json("/v1/get_items", body),
            "Python": lambda: self.client.get_items(ids),
            "asyncio": lambda: self.loop.run_until_complete(self.async_client.get_items(ids)),
            "CLI": lambda: self.cluster.run_command("get", "--json", "--file", path),
        }

    def make_request(self, case: Case, query: Any) -> search_pb2.SearchRequest:
        fields: dict[str, Any] = {
            "k": case.k,
            "timeout_ms": 1000 * TIMEOUT_S,
            "filter": {
                "any_of": case.any_of,
                "any_of_groups": [{"tags": tags} for tags in case.any_of_groups],
                "ranges": list(map(asdict, case.ranges)),
                "values": list(map(convert_values, case.values)),
            },
            "group_limit": case.group_limit and asdict(case.group_limit),
            "return_attributes": case.return_attributes,
        }
        has_strings = any(isinstance(item_id, str) for item_id in case.exclude_ids[:1])
        fields["exclude_string_ids" if has_strings else "exclude_ids"] = case.exclude_ids
        if case.item_id is None:
            fields["vectors"] = [{"space": SPACE, "values": row.tolist()} for row in query]
        else:
            fields["string_item_id" if isinstance(case.item_id, str) else "item_id"] = case.item_id
        return search_pb2.SearchRequest(**fields)

    def post_json(self, path: str, body: str) -> None:
        self.connection.request("POST", path, body.encode())
        response = self.connection.getresponse()
        content = response.read()
        if response.status != 200:
            raise RuntimeError(content.decode())

    def make_python_call(self, case: Case) -> Callable[[Any], Any]:
        options = case.make_options()
        rows = self.queries[: case.query_count]
        if case.item_id is not None:
            return lambda client: client.search_similar(case.item_id, case.k, **options)
        if case.vector_count > 1:
            rows = self.queries[: case.vector_count]
            return lambda client: client.search_multi(rows, case.k, space=SPACE, **options)
        if case.query_count > 1:
            return lambda client: client.search_batch(rows, case.k, space=SPACE, **options)
        return lambda client: client.search(rows[0], case.k, space=SPACE, **options)

    def list_search_flags(self, case: Case) -> list[object]:
        flags: list[object] = ["--json", f"--k={case.k}", f"--timeout={TIMEOUT_S}s"]
        if case.item_id is None:
            flags += ["--space", SPACE, "--queries", self.queries_file, "--limit", case.query_count]
            flags += ["--vectors-per-query", case.vector_count]
        else:
            flags += ["--item-id", case.item_id]
        flags += [f"--any-of-group={','.join(tags)}" for tags in case.any_of_groups]
        flags += [f"--range={entry.attribute}={entry.min}:{entry.max}" for entry in case.ranges]
        for entry in case.values:
            for flag, listed in (("--any-value", entry.any_of), ("--no-value", entry.none_of)):
                flags += (
                    [f"{flag}={entry.attribute}={','.join(map(str, listed))}"] if listed else []
                )
        flags += [f"--return-attributes={name}" for name in case.return_attributes]
        if case.group_limit:
            flags.append(f"--group-limit={case.group_limit.attribute}={case.group_limit.max_count}")
        # Linux limits one argument to 128 KiB.
        for flag, values in (("--any-of", case.any_of), ("--exclude-ids", case.exclude_ids)):
            for start in range(0, len(values), 5000):
                flags += [flag, ",".join(map(str, values[start : start + 5000]))]
        return flags


def make_blocklist_calls(cluster: LocalCluster, ids: Any, directory: Path) -> Calls:
    """Each call adds ids and removes them again."""
    admin = lockstep.AdminClient(lockstep.read_controller_addresses(cluster.cluster_file))
    path = directory / f"blocklist-{len(ids)}.txt"
    path.write_text("\n".join(map(str, ids)))
    return {
        "Python": lambda: (admin.block_ids(ids), admin.unblock_ids(ids)),
        "CLI": lambda: [
            cluster.run_command("blocklist", action, "--file", path) for action in ("add", "remove")
        ],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--items", type=int, default=480_000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name, asyncio.Runner() as runner:
        directory = Path(directory_name)
        blocked_ids = build_catalog(directory, arguments.items)
        up_flags = ["--nodes=3", "--node-flag=--threads=2", "--router-flag=--threads=1"]
        with start_cluster(directory / "cluster", directory / "store", *up_flags) as cluster:
            cluster.run_command("rollout", "tagged", "--wait-for=complete")
            interfaces = Interfaces(cluster, directory / "queries.npy", runner)
            print_table("Search", {case.name: interfaces.make_calls(case) for case in CASES})
            updates = {
                f"{count:,} ids": make_blocklist_calls(cluster, blocked_ids[:count], directory)
                for count in (1, len(blocked_ids))
            }
            print_table("Blocklist add, then remove", updates)
            cluster.run_command("blocklist", "add", "--file", directory / "blocklist-1000000.txt")
            print_table("1,000,000 blocked ids", {CASES[1].name: interfaces.make_calls(CASES[1])})


if __name__ == "__main__":
    main()

"""Redis vector sets: one HNSW set per shard, queried by one pipelined VSIM per shard."""

import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import redis
from local_cluster import get_cpu_seconds
from peer_dataset import SHARD_COUNT, SHARD_K, Array, Dataset, Measurement, select_top

SERVER_COUNT = 12
EF_SEARCH_VALUES = [25, 50, 75, 100, 150, 200, 300, 400, 600, 800]
PIPELINE_QUERY_COUNT = 100


def describe_version() -> str:
    return subprocess.check_output(["redis-server", "--version"], text=True).strip()


def connect_to_server(directory: Path, server: int) -> Any:
    return redis.Redis(unix_socket_path=str(directory / f"redis-{server}.socket"))


def list_shards(server: int) -> range:
    return range(server, SHARD_COUNT, SERVER_COUNT)


def append_coordinate(vectors: Array, coordinate: Array | float) -> Array:
    return np.column_stack([vectors, np.broadcast_to(coordinate, len(vectors))]).astype("<f4")


def load_server(directory: Path, data_directory: Path, maximum_norm: float, server: int) -> None:
    """Vector sets rank by cosine. With one more coordinate that equalizes norms, so does dot."""
    client = connect_to_server(directory, server)
    if client.dbsize() == len(list_shards(server)):
        return
    for shard in list_shards(server):
        vectors = Dataset(data_directory, directory).vectors[shard::SHARD_COUNT]
        padding = np.sqrt(np.maximum(maximum_norm**2 - (vectors**2).sum(axis=1), 0))
        pipeline = client.pipeline(transaction=False)
        for row, vector in enumerate(append_coordinate(vectors, padding)):
            item_id = row * SHARD_COUNT + shard
            pipeline.execute_command("VADD", shard, "FP32", vector.tobytes(), item_id)
        pipeline.execute()
    client.save()


def search_server(directory: Path, queries: Array, ef_search: int, server: int) -> Array:
    """Returns, per query, the alternating ids and scores of the server's shards."""
    pipeline = connect_to_server(directory, server).pipeline(transaction=False)
    options = ["WITHSCORES", "COUNT", SHARD_K, "EF", ef_search, "NOTHREAD"]
    replies = []
    for index, query in enumerate(append_coordinate(queries, 0), start=1):
        for shard in list_shards(server):
            pipeline.execute_command("VSIM", shard, "FP32", query.tobytes(), *options)
        if index % PIPELINE_QUERY_COUNT == 0 or index == len(queries):
            replies += pipeline.execute()
    return np.array(replies, dtype=np.float64).reshape(len(queries), -1)


@contextmanager
def start_server(directory: Path, server: int) -> Iterator[int]:
    """Yields the pid of a server that listens on a Unix socket only."""
    command = ["redis-server", "--port", "0", "--unixsocket", f"redis-{server}.socket"]
    command += ["--dbfilename", f"redis-{server}.rdb", "--save", "", "--loglevel", "warning"]
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.DEVNULL) as process:
        try:
            while process.poll() is None:
                with suppress(redis.ConnectionError):
                    connect_to_server(directory, server).dbsize()
                    break
                time.sleep(0.2)
            yield process.pid
        finally:
            process.terminate()


def prepare_redis(dataset: Dataset, directory: Path, stack: ExitStack) -> Callable[[], Measurement]:
    """Counts the servers' CPU time only: scattering and merging in the client are free."""
    if dataset.metric != "dot":
        raise ValueError(f"the metric is {dataset.metric}, but the Redis side needs dot")
    servers = range(SERVER_COUNT)
    pids = [stack.enter_context(start_server(directory, server)) for server in servers]
    pool = stack.enter_context(ProcessPoolExecutor(SERVER_COUNT))
    maximum_norm = float(np.sqrt(np.einsum("ij,ij->i", dataset.vectors, dataset.vectors).max()))
    list(pool.map(partial(load_server, directory, dataset.directory, maximum_norm), servers))

    def search_shards(queries: Array, ef_search: int) -> Array:
        hits = np.hstack(
            list(pool.map(partial(search_server, directory, queries, ef_search), servers))
        )
        return select_top(hits[:, 1::2], hits[:, 0::2].astype(np.int64))[1]

    for ef_search in EF_SEARCH_VALUES:
        recall = dataset.measure_recall(search_shards(dataset.recall_queries, ef_search))
        if Measurement(0, *recall, "").is_at_recall():
            break

    def measure_redis() -> Measurement:
        stream = dataset.draw_query_stream(2000)
        start = sum(map(get_cpu_seconds, pids))
        search_shards(stream, ef_search)
        cost = (sum(map(get_cpu_seconds, pids)) - start) / len(stream) * 1e6
        return Measurement(cost, *recall, f"HNSW, int8, EF {ef_search}")

    return measure_redis

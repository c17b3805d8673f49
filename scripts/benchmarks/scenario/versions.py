"""Builds the scenario's three versions with the split build. No host holds a whole catalog."""

import array
import contextlib
import json
import tempfile
from collections.abc import Iterator
from pathlib import Path

from scenario.config import INITIAL, NEW_SPACE, REFRESH, Version
from scenario.context import Context

WHOLE_VERSIONS = (INITIAL, NEW_SPACE)


def generate_files(context: Context, version: Version, directory: Path, *flags: str) -> None:
    context.run_lockstep(
        "generate",
        f"--output={directory}",
        f"--shards={context.settings['catalog']['shards']}",
        f"--space-seed={version.space_seed}",
        f"--change-seed={version.change_seed}",
        f"--distribution={context.settings['catalog']['distribution']}",
        *["--tags"] * context.settings["catalog"]["tags"],
        *flags,
    )


@contextlib.contextmanager
def generate_input(context: Context, version: Version, *flags: str) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir=context.data_directory) as directory:
        generate_files(context, version, Path(directory), *flags)
        yield Path(directory)


def write_prices(directory: Path) -> Path:
    """Writes a price from 1 to 1,000 for each row of the directory's ids.npy."""
    with (directory / "ids.npy").open("rb") as file:
        file.readline()  # The header.
        ids = array.array("Q", file.read())
    path = directory / "prices.txt"
    path.write_text("".join(f"{item_id * 7919 % 1000 + 1}\n" for item_id in ids))
    return path


def run_build(context: Context, version: Version, directory: Path | None, *flags: str) -> None:
    command = ["build", f"--store={context.get_store_uri()}", f"--version={version.name}", *flags]
    if directory is not None:
        command += [f"--vectors={directory / 'vectors.npy'}", f"--ids={directory / 'ids.npy'}"]
        catalog = context.settings["catalog"]
        command += [f"--vector-type={catalog['vector_type']}"]
        command += [f"--tags={directory / 'tags.txt'}"] * catalog["tags"]
        if context.settings["load"]["changes_per_second"] > 0:
            command += [f"--attribute=price:float32={write_prices(directory)}"]
    print(context.run_lockstep(*command), end="")


def list_built_versions(context: Context) -> tuple[Version, ...]:
    has_rollouts = context.settings["timeline"]["enabled"]
    return WHOLE_VERSIONS if has_rollouts else (INITIAL,)


def list_own_versions(context: Context) -> list[Version]:
    """Returns the versions that this host trains and publishes."""
    rank = context.get_rank("build")
    host_count = len(context.list_hosts("build"))
    return [] if rank is None else list(list_built_versions(context)[rank::host_count])


def train_versions(context: Context) -> None:
    catalog = context.settings["catalog"]
    for version in list_own_versions(context):
        with generate_input(context, version, f"--items={catalog['training_items']}") as directory:
            run_build(
                context,
                version,
                directory,
                "--step=prepare",
                "--log-position=0",
                f"--space={version.space}",
                f"--shards={catalog['shards']}",
                f"--index={catalog['index']}",
                f"--recall={catalog['recall']}",
                f"--total-items={catalog['items']}",
                f"--queries={directory / 'calibration_queries.npy'}",
            )


def select_input(context: Context, shards: str) -> list[str]:
    """Returns the flags that generate the rows of shards."""
    return [f"--items={context.settings['catalog']['items']}", f"--only-shards={shards}"]


def build_shards(context: Context) -> None:
    """Gives each host few versions, because a host may have to generate each of them whole."""
    rank, versions = context.get_rank("build"), list_built_versions(context)
    shard_count = context.settings["catalog"]["shards"]
    host_count = len(context.list_hosts("build"))
    for index, version in enumerate(versions):
        shards = ",".join(
            str(shard)
            for shard in range(shard_count)
            if (index * shard_count + shard) * host_count // (len(versions) * shard_count) == rank
        )
        if shards:
            with generate_input(context, version, *select_input(context, shards)) as files:
                run_build(context, version, files, "--step=shards", f"--only-shards={shards}")


def publish_versions(context: Context) -> None:
    catalog = context.settings["catalog"]
    for version in list_own_versions(context):
        run_build(context, version, None, "--step=publish")
    has_refresh = catalog["refreshed_shards"] > 0
    if INITIAL in list_own_versions(context) and has_refresh:
        shards = f"0-{catalog['refreshed_shards'] - 1}"
        with generate_input(context, REFRESH, *select_input(context, shards)) as directory:
            flags = (f"--base={INITIAL.name}", f"--refresh-shards={shards}", "--log-position=0")
            run_build(context, REFRESH, directory, f"--space={REFRESH.space}", *flags)


def write_bench_inputs(context: Context) -> list[str]:
    """Writes the queries of both spaces and the list of catalogs. Returns the flags of bench."""
    catalog = context.settings["catalog"]
    catalogs_path = context.data_directory / "catalogs.json"
    flags = [f"--catalogs={catalogs_path}"]
    for version in WHOLE_VERSIONS:
        directory = context.data_directory / version.space
        query_flag = f"--query-count={catalog['query_count']}"
        generate_files(context, version, directory, "--items=1", query_flag)
        flags += [f"--space={version.space}", f"--queries={directory / 'queries.npy'}"]
    entries = {
        version: {
            "version": version.name,
            "space": version.space,
            "shards": catalog["shards"],
            "index": catalog["index"],
            "vector_type": catalog["vector_type"],
            "generator": {
                "distribution": catalog["distribution"],
                "tags": catalog["tags"],
                "items": catalog["items"],
                "space_seed": version.space_seed,
                "change_seed": version.change_seed,
            },
        }
        for version in (INITIAL, REFRESH, NEW_SPACE)
    }
    refresh_shards = list(range(catalog["refreshed_shards"]))
    entries[REFRESH] |= {"base": INITIAL.name, "refresh_shards": refresh_shards}
    catalogs_path.write_text(json.dumps({"versions": list(entries.values())}))
    return flags

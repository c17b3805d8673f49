"""A run in which upserts follow one another under load, between two periods without any."""

import json
import statistics
from pathlib import Path

from scenario import versions
from scenario.config import INITIAL, PROVISIONED_ROLES, Settings, Version, get_upsert_name
from scenario.report import Report, measure_busy_cores
from scenario.timeline import Timeline


class UpsertTimeline(Timeline):
    def has_rollouts(self) -> bool:
        return True

    def roll_out_versions(self) -> None:
        settings = self.context.settings["upserts"]
        self.sleep_until(settings["steady_seconds"])
        self.record["upserts"] = []
        # A repeated step continues the series.
        names = [get_upsert_name(number) for number in range(settings["count"] + 1)]
        active_number = names.index(self.context.get_status()["active"]["version"])
        for number in range(active_number + 1, len(names)):
            self.record["upserts"].append(self.apply_upsert(number))
            print(json.dumps(self.record["upserts"][-1]), flush=True)

    def apply_upsert(self, number: int) -> dict[str, float]:
        """Returns the times from the input files to the active version, and the bytes written."""
        context = self.context
        version = Version(get_upsert_name(number), INITIAL.space, INITIAL.space_seed, number)
        with versions.generate_input(
            context,
            version,
            f"--items={context.settings['catalog']['items']}",
            f"--change-fraction={context.settings['upserts']['fraction']}",
            "--only-changed",
            "--query-count=0",
        ) as directory:
            start_time = self.get_time()
            base_flag = f"--base={get_upsert_name(number - 1)}"
            versions.run_build(
                context, version, directory, base_flag, "--upsert", f"--space={version.space}"
            )
            build_end_time = self.get_time()
            context.run_admin_command("rollout", version.name)
            end_time = self.get_time()
        summary = context.read_manifest(version.name)["upsert"]
        segments = context.read_manifest(INITIAL.name)["segments"]
        full_bytes = sum(int(segment["blob"]["size_bytes"]) for segment in segments)
        return {
            "end_time": end_time,
            "build_seconds": build_end_time - start_time,
            "total_seconds": end_time - start_time,
            "written_fraction": int(summary["written_bytes"]) / full_bytes,
            "merged_shard_count": len(summary.get("merged_shards", [])),
        }


def measure_microseconds_per_query(
    settings: Settings, records: list[Report], end_time: float
) -> float:
    """Returns the provisioned processes' CPU time over half a steady period up to end_time."""
    # The first half is left out, because the work that precedes it may not be over.
    start_time = end_time - settings["upserts"]["steady_seconds"] / 2
    busy_cores = measure_busy_cores(records, start_time, end_time)
    return float(
        1e6 * sum(busy_cores[role] for role in PROVISIONED_ROLES) / settings["load"]["qps"]
    )


def summarize_upserts(settings: Settings, directory: Path) -> str:
    records = [json.loads(path.read_text()) for path in directory.rglob("host-*-timeline.json")]
    upserts = [upsert for record in records for upsert in record.get("upserts", [])]
    if not upserts:
        return ""
    lines = [f"{len(upserts)} upserts"]
    for name in ("build_seconds", "total_seconds", "written_fraction", "merged_shard_count"):
        values = [upsert[name] for upsert in upserts]
        lines.append(
            f"{name}: median {statistics.median(values):.3g}, mean {statistics.fmean(values):.3g}, "
            f"{min(values):.3g} to {max(values):.3g}"
        )
    steady_seconds = settings["upserts"]["steady_seconds"]
    end_time = upserts[-1]["end_time"] + steady_seconds
    if end_time > settings["load"]["duration_seconds"]:
        return "\n".join([*lines, "the load ended before the last period without upserts"])
    before, after = (
        measure_microseconds_per_query(settings, records, time)
        for time in (steady_seconds, end_time)
    )
    lines.append(
        f"CPU per query: {before:.0f} us before, {after:.0f} us after ({after / before:.2f}x)"
    )
    return "\n".join(lines)

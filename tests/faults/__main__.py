"""The long form of the fault suite. Run it with scripts/test-faults.sh."""

import argparse
import shutil
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import replace
from pathlib import Path

from faults.performance_checks import PERFORMANCE_CHECKS
from faults.report import check_directory, format_violations, summarize_record
from faults.runner import run_scenario
from faults.scenario import read_scenarios


def report_directory(directory):
    """Returns whether the record has no violation, and its description."""
    record, violations = check_directory(directory)
    violations += [violation for check in PERFORMANCE_CHECKS for violation in check(record)]
    text = f"{'FAILED' if violations else 'passed'} {directory}: {summarize_record(record)}"
    return not violations, f"{text}\n{format_violations(record, violations)}".strip()


def run_and_report(scenario, seed, output_directory, every_phase):
    directory = output_directory / f"{scenario.name}-{seed}"
    directory.mkdir(parents=True)
    run_scenario(scenario, seed, directory, every_phase)
    has_passed, text = report_directory(directory)
    if has_passed:
        shutil.rmtree(directory)
    return has_passed, text


def parse_arguments(scenarios):
    parser = argparse.ArgumentParser(description="Runs every fault in every rollout phase.")
    parser.add_argument("--scenario", action="append", choices=scenarios, help="default: all")
    parser.add_argument("--fault", action="append", help="replaces the scenarios' faults")
    parser.add_argument("--servers", action="store_true", help="in place of nodes and routers")
    parser.add_argument("--seed", type=int, nargs="+", default=[1])
    parser.add_argument("--short", action="store_true", help="one phase per fault, as in pytest")
    parser.add_argument("--jobs", type=int, default=1, help="clusters that run at once")
    parser.add_argument("--output-directory", type=Path, help="keeps the records of failed runs")
    parser.add_argument("--check", type=Path, metavar="DIRECTORY", help="only check this record")
    return parser.parse_args()


def main():
    scenarios = read_scenarios()
    arguments = parse_arguments(scenarios)
    if arguments.check:
        has_passed, text = report_directory(arguments.check)
        print(text)
        return has_passed
    directory = (arguments.output_directory or Path(tempfile.mkdtemp(prefix="faults-"))).resolve()
    selected = [scenarios[name] for name in arguments.scenario or scenarios]
    if arguments.fault:
        selected = [replace(scenario, faults=arguments.fault) for scenario in selected]
    if arguments.servers:
        selected = [replace(scenario, uses_servers=True) for scenario in selected]
    with ProcessPoolExecutor(arguments.jobs) as executor:
        futures = {
            executor.submit(run_and_report, scenario, seed, directory, not arguments.short): (
                f"{scenario.name}-{seed}"
            )
            for seed in arguments.seed
            for scenario in selected
        }
        for future in as_completed(futures):
            error = future.exception()
            print(
                f"FAILED {futures[future]}: {error!r}" if error else future.result()[1], flush=True
            )
    return all(not future.exception() and future.result()[0] for future in futures)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)

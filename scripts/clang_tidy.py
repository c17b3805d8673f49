#!/usr/bin/env python3
"""Runs clang-tidy on the given C++ sources, except those that have passed with the same inputs.

A pass is recorded under $XDG_CACHE_HOME/lockstep/clang-tidy, by a digest of the tool, its settings,
the compile command and every file that the source includes.
"""

import functools
import hashlib
import json
import os
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = REPOSITORY / "build/lint"
PLUGIN_SOURCE = REPOSITORY / "scripts/clang_tidy_plugin.cc"
PLUGIN = BUILD_DIRECTORY / "clang_tidy_plugin.so"
CACHE_HOME = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"))
CACHE_DIRECTORY = CACHE_HOME / "lockstep/clang-tidy"
CLANG_TIDY_COMMAND = [
    "clang-tidy-19",
    f"-p={BUILD_DIRECTORY}",
    "--quiet",
    f"--load={PLUGIN}",
    "--checks=lockstep-skip-system-headers",
    "--extra-arg=-fno-caret-diagnostics",
]


def read_output(*command: str | Path) -> str:
    return subprocess.check_output(command, cwd=REPOSITORY, text=True)


def prepare_build_directory() -> None:
    read_output("cmake", "--preset", "lint")
    read_output("cmake", "--build", BUILD_DIRECTORY, "--target", "lockstep_proto_sources")
    include_directory = read_output("llvm-config-19", "--includedir").strip()
    compiler = [str(REPOSITORY / "scripts/ccache.sh"), "clang++-19", "-std=c++20", "-fPIC"]
    read_output(*compiler, "-isystem", include_directory, "-c", PLUGIN_SOURCE, "-o", f"{PLUGIN}.o")
    read_output("clang++-19", "-shared", f"{PLUGIN}.o", "-o", PLUGIN)


@functools.cache
def compute_file_digest(path: str | Path) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def list_included_files(command: list[str]) -> list[str]:
    output_index = command.index("-o")
    rule = read_output(*command[:output_index], *command[output_index + 2 :], "-w", "-M")
    return shlex.split(rule.replace("\\\n", ""))[1:]


def check_source(command: list[str], tool_version: str) -> bool:
    settings = [str(path) for path in (REPOSITORY / ".clang-tidy", PLUGIN_SOURCE)]
    paths = settings + list_included_files(command)
    digests = [compute_file_digest(path) for path in paths]
    key = "\n".join([tool_version, *CLANG_TIDY_COMMAND, *command, *paths, *digests])
    marker = CACHE_DIRECTORY / hashlib.sha256(key.replace(str(REPOSITORY), "").encode()).hexdigest()
    if not marker.exists() and subprocess.call([*CLANG_TIDY_COMMAND, command[-1]]) == 0:
        marker.touch()
    return marker.exists()


def main() -> int:
    prepare_build_directory()
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    entries = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    commands_by_source = {entry["file"]: shlex.split(entry["command"]) for entry in entries}
    commands = [commands_by_source[str(Path(source).resolve())] for source in sys.argv[1:]]
    check = functools.partial(check_source, tool_version=read_output("clang-tidy-19", "--version"))
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        failure_count = list(executor.map(check, commands)).count(False)
    print(f"clang-tidy: {failure_count} of {len(commands)} sources fail")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())

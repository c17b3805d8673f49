"""Runs the examples of a documentation page."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
import textwrap

from harness.binary import BINARY, REPOSITORY, make_environment

CODE_BLOCK = re.compile(r"^( *)```(sh|python)\n(.*?)^\1```", re.MULTILINE | re.DOTALL)
# Gives each full build an ivf index. Without sample queries, it is calibrated on its own vectors.
IVF_WRAPPER = """#!/bin/bash
if [[ $1 == build && ! "$*" =~ --base|--step.(shards|publish) ]]; then
  export LOCKSTEP_INDEX=ivf
  export LOCKSTEP_QUERIES=$0.npy
  [[ "$*" =~ --vectors.([^ ]*) ]]
  {python} -c "import numpy; numpy.save('$0', numpy.load('${{BASH_REMATCH[1]}}')[:200])"
  set -- "$@" --require-index
fi
exec {binary} "$@"
"""


def prepare_binary(directory, index):
    """Returns the directory of a `lockstep` that builds the index "exact" or "ivf"."""
    if index == "exact":
        return BINARY.parent
    path = directory / "wrapper/lockstep"
    path.parent.mkdir()
    path.write_text(IVF_WRAPPER.format(binary=BINARY, python=sys.executable))
    path.chmod(0o755)
    return path.parent


def list_examples(page, heading=None):
    """Returns the language and the code of each sh and python block of a page or of one section."""
    text = (REPOSITORY / page).read_text()
    if heading is not None:
        text = text.split(f"\n## {heading}\n")[1].split("\n## ")[0]
    return [(language, textwrap.dedent(code)) for _, language, code in CODE_BLOCK.findall(text)]


def join_examples(page, heading=None):
    return "".join(
        code if language == "sh" else f"python3 - <<'END'\n{code}END\n"
        for language, code in list_examples(page, heading)
    )


def run_examples(page, directory, search_path, heading=None):
    """Runs the blocks in one shell in directory, each python block in its own python3.

    search_path lists the directories that precede PATH.
    """
    run_script(join_examples(page, heading), directory, search_path)


def run_script(script, directory, search_path):
    path = os.pathsep.join(map(str, [*search_path, os.environ["PATH"]]))
    log_path = directory / "examples.log"
    with log_path.open("w") as log:
        shell = subprocess.Popen(
            ["bash", "-euxo", "pipefail", "-c", script],
            cwd=directory,
            env=make_environment({"PATH": path, "no_proxy": "*"}),
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    try:
        shell.wait(timeout=300)
    finally:
        # The shell's process group may still hold `lockstep up`.
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
        shutil.rmtree(directory / "cluster/data", ignore_errors=True)
    if shell.returncode != 0:
        raise AssertionError(f"an example failed:\n{log_path.read_text()[-4000:]}")

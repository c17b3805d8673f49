"""Runs the examples of a documentation page."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import textwrap

from harness.binary import REPOSITORY, make_environment

CODE_BLOCK = re.compile(r"^( *)```(sh|python)\n(.*?)^\1```", re.MULTILINE | re.DOTALL)


def list_examples(page):
    """Returns the language and the code of each sh and python block of docs/<page>."""
    text = (REPOSITORY / "docs" / page).read_text()
    return [(language, textwrap.dedent(code)) for _, language, code in CODE_BLOCK.findall(text)]


def run_examples(page, directory, search_path, variables=None):
    """Runs the blocks in one shell in directory, each python block in its own python3.

    search_path lists the directories that precede PATH.
    """
    script = "".join(
        code if language == "sh" else f"python3 - <<'END'\n{code}END\n"
        for language, code in list_examples(page)
    )
    path = os.pathsep.join(map(str, [*search_path, REPOSITORY / ".tools/bin", os.environ["PATH"]]))
    log_path = directory / "examples.log"
    with log_path.open("w") as log:
        shell = subprocess.Popen(
            ["bash", "-euxo", "pipefail", "-c", script],
            cwd=directory,
            env=make_environment({"PATH": path, "no_proxy": "*", **(variables or {})}),
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    try:
        shell.wait(timeout=300)
    finally:
        # After a failure the shell's process group still holds `lockstep up`.
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
        shutil.rmtree(directory / "cluster/data", ignore_errors=True)
    if shell.returncode != 0:
        raise AssertionError(f"an example in {page} failed:\n{log_path.read_text()[-4000:]}")

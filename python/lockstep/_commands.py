"""Runs `lockstep build` and `lockstep write`."""

import logging
import re
import subprocess
import warnings
from collections.abc import Callable, Mapping, Sequence
from typing import Literal

from lockstep._arrays import convert_enum_member
from lockstep._connection import FilePath
from lockstep.errors import BuildError, IndexFallbackWarning, LockstepError, WriteError

Command = Literal["build", "write"]

# With any other status, the command has ended without reporting its outcome.
_REPORTED_EXIT_STATUSES = (0, 1, 2, 75)


def _make_command_error(command: Command, message: str) -> LockstepError:
    return (BuildError if command == "build" else WriteError)(f"{command.upper()}_FAILED", message)


def _check_release(binary: FilePath, command: Command) -> None:
    output = subprocess.run(
        [binary, "--version"], capture_output=True, text=True, check=False
    ).stdout
    release = re.match(r"lockstep (\d+)\.(\d+)\.\d+", output)
    if release and (int(release[1]), int(release[2])) < (0, 4):
        message = f"{binary} is release {output.split()[1]}; this package needs 0.4.0 or later"
        raise _make_command_error(command, message)


def format_flags(flags: Mapping[str, object]) -> list[str]:
    """Omits the values None and False. A list repeats its flag."""
    return [
        f"--{name}={'true' if value is True else convert_enum_member(value)}"
        for name, values in flags.items()
        for value in (values if isinstance(values, list) else [values])
        if value is not None and value is not False
    ]


def run_lockstep(
    binary: FilePath,
    command: Command,
    arguments: Sequence[str],
    show_message: Callable[[str], object] | None,
) -> str:
    """Returns the command's summary.

    show_message gets each line of its log. Without it, the warnings go to the logger "lockstep".
    """
    _check_release(binary, command)
    with subprocess.Popen(
        [binary, command, *arguments],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        errors="replace",
    ) as process:
        assert process.stdout is not None and process.stderr is not None
        messages = []
        try:
            for line in process.stderr:
                messages.append(line)
                if show_message:
                    show_message(line)
                elif warning := re.match(r"\S+ warning (.*)", line):
                    logging.getLogger("lockstep").warning("%s", warning[1])
            summary = process.stdout.read()
        except BaseException:
            # Otherwise the command would take effect after its caller has failed.
            process.terminate()
            raise
    if process.returncode not in _REPORTED_EXIT_STATUSES:
        effect = "the write may have been applied"
        if command == "build":
            effect = "the version may have been published"
        messages.append(f"`lockstep {command}` was killed, and {effect}\n")
        if show_message:
            show_message(messages[-1])
    if process.returncode != 0:
        cause = "".join(messages[-5:]).strip()
        raise _make_command_error(command, f"exit status {process.returncode}: {cause}")
    for line in summary.splitlines():
        if line.startswith("exact in place of ivf: "):
            warnings.warn(line, IndexFallbackWarning, stacklevel=4)
    return summary.strip()

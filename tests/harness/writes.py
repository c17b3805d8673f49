"""Runs `lockstep write` on arrays."""

import tempfile
from pathlib import Path

import numpy as np

from harness.binary import format_flags


def run_write(cluster, expected_status=0, **flags):
    """Returns the finished command. An array, or a list of tag lists, is passed as a file."""
    with tempfile.TemporaryDirectory() as directory:
        for flag, value in flags.items():
            if isinstance(value, np.ndarray):
                flags[flag] = Path(directory, f"{flag}.npy")
                np.save(flags[flag], value)
            elif flag == "tags" and isinstance(value, list):
                flags[flag] = Path(directory, "tags.txt")
                flags[flag].write_text("".join(",".join(row) + "\n" for row in value))
        return cluster.run_command("write", *format_flags(flags), expected_status=expected_status)


def get_log_position(cluster):
    return int(cluster.run_command("log-position").stdout)

"""Text files, and directories in which running processes create, rename and delete files."""

import contextlib
import shutil
import tempfile
from pathlib import Path


def get_file_sizes(directory):
    """Returns the size in bytes of each file below directory, by path, without temporary files."""
    sizes = {}
    for path in directory.rglob("[!.]*"):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file():
                sizes[path] = path.stat().st_size
    return sizes


def remove_live_directory(directory):
    """Removes directory in one step; shutil.rmtree fails if a file is created meanwhile."""
    target = Path(tempfile.mkdtemp(dir=directory.parent))
    directory.rename(target)
    shutil.rmtree(target, ignore_errors=True)


def write_lines(path, lines):
    path.write_text("".join(f"{line}\n" for line in lines))
    return path

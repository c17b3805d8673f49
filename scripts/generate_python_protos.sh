#!/usr/bin/env bash
# Writes the Python modules of the public protos into python/, or into the directory $1.
# They are committed, so that installing the package needs no protoc.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
output_directory=${1:-$root/python}
cd "$root/proto"
protoc --python_out="$output_directory" --mypy_out=quiet:"$output_directory" lockstep/v1/*.proto

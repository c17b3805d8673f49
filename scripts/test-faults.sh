#!/usr/bin/env bash
# Runs the long form of the fault suite on build/release/lockstep. Needs root, for network
# namespaces, and the tools that scripts/test.sh installs. See --help and tests/faults/README.md.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/..")
PYTHONPATH=$repository/tests:$repository/python exec /usr/bin/python3 -m faults "$@"

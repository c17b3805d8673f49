#!/usr/bin/env bash
# Installs what is missing and builds build/release/lockstep.
set -euo pipefail
cd "$(dirname "$0")/.."
scripts/install-dependencies.sh
cmake --preset release --log-level=WARNING
cmake --build build/release --target lockstep

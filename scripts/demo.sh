#!/usr/bin/env bash
# Installs what is missing, builds, and runs `lockstep demo` with the given arguments.
set -euo pipefail
repository=$(dirname "$0")/..
"$repository/scripts/build.sh"
exec "$repository/build/release/lockstep" demo "$@"

#!/usr/bin/env bash
# Builds the previous release from the git history, for tests/test_upgrade.py.
# Run it as `scripts/test.sh cluster`, which installs its dependencies.
set -euo pipefail
cd "$(dirname "$0")/.."
commit=da1723b922e7073b6dbaa14118ba3679ef69f23b
directory=build/previous_release

if [[ ! -f $directory/$commit ]]; then
  if ! git cat-file -e "$commit" 2>/dev/null; then
    echo "The git history lacks commit $commit: the upgrade test is skipped, or fails in CI." >&2
    exit
  fi
  rm -rf "$directory"
  mkdir -p "$directory"
  git archive "$commit" | tar -x -C "$directory"
  # Only the sanitizer presets enable precompiled headers, which shorten this build too.
  sed -i 's/LOCKSTEP_SANITIZERS/TRUE/' "$directory/cmake/precompiled_headers.cmake"
  ln -s ../../.tools "$directory/"
  touch "$directory/$commit"
fi
cd "$directory"
cmake --preset release --log-level=WARNING -DCMAKE_CXX_FLAGS_RELEASE='-O1 -DNDEBUG' >/dev/null
cmake --build build/release --target lockstep

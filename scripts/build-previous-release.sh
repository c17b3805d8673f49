#!/usr/bin/env bash
# Builds release 0.1.0 from the git history, for tests/test_upgrade.py.
# Run it as `scripts/test.sh cluster`, which installs its dependencies.
set -euo pipefail
cd "$(dirname "$0")/.."
commit=e3a6a86e247e9e54caeeb8568ff78abc09f4ec12
directory=build/previous_release

if [[ ! -d $directory ]]; then
  if ! git cat-file -e "$commit" 2>/dev/null; then
    echo "The git history lacks commit $commit: the upgrade test is skipped." >&2
    exit
  fi
  mkdir -p "$directory.partial/.tools/bin"
  git archive "$commit" | tar -x -C "$directory.partial"
  cp .tools/bin/etcd-3.4 "$directory.partial/.tools/bin/etcd"
  mv "$directory.partial" "$directory"
fi
cd "$directory"
cmake --preset release --log-level=WARNING -DCMAKE_CXX_FLAGS_RELEASE='-O1 -DNDEBUG' >/dev/null
cmake --build build/release --target lockstep

#!/usr/bin/env bash
# Builds the previous release from the git history, for tests/test_upgrade.py, and caches it.
# Run it as `scripts/test.sh cluster`, which installs its dependencies.
set -euo pipefail
cd "$(dirname "$0")/.."
commit=da1723b922e7073b6dbaa14118ba3679ef69f23b
cached_binary=${XDG_CACHE_HOME:-$HOME/.cache}/lockstep/releases/$commit
directory=build/previous_release

if [[ ! -x $cached_binary ]]; then
  if ! git cat-file -e "$commit" 2>/dev/null; then
    echo "The git history lacks commit $commit: the upgrade test is skipped, or fails in CI." >&2
    exit
  fi
  rm -rf "$directory"
  mkdir -p "$directory"
  git archive "$commit" | tar -x -C "$directory"
  # Only its sanitizer presets enable precompiled headers, which shorten this build too.
  sed -i 's/LOCKSTEP_SANITIZERS/TRUE/' "$directory/cmake/precompiled_headers.cmake"
  ln -s ../../.tools "$directory/"
  cmake -S "$directory" --preset release --log-level=WARNING -DCMAKE_CXX_COMPILER_LAUNCHER= \
    -DCMAKE_CXX_FLAGS_RELEASE='-O1 -DNDEBUG' >/dev/null
  cmake --build "$directory/build/release" --target lockstep
  install -D "$directory/build/release/lockstep" "$cached_binary.$$"
  mv "$cached_binary.$$" "$cached_binary"
fi
install -D "$cached_binary" "$directory/build/release/lockstep"
install -D .tools/bin/etcd "$directory/build/release/libexec/etcd"

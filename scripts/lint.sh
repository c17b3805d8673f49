#!/usr/bin/env bash
# Checks the format, lint rules and types of all code. Run it as `scripts/test.sh lint`.
set -euo pipefail
cd "$(dirname "$0")/.."
export PATH=$PWD/.tools/bin:$PATH

list_files() {
  git ls-files -z --cached --others --exclude-standard "$@"
}

list_files '*.cc' '*.h' | xargs -0 clang-format-19 --dry-run --Werror
list_files '*.sh' .ci/run | xargs -0 shellcheck
ruff format --check .
ruff check .
mypy

plugin=build/release/clang_tidy_plugin.so
ccache clang++-19 -std=c++20 -fPIC -isystem "$(llvm-config-19 --includedir)" \
  -c scripts/clang_tidy_plugin.cc -o "$plugin.o"
clang++-19 -shared "$plugin.o" -o "$plugin"
list_files 'src/*.cc' 'experiments/*.cc' |
  xargs -0 -n1 -P "$(nproc)" clang-tidy-19 -p build/release --quiet --load="$plugin" \
    --checks=lockstep-skip-system-headers --extra-arg=-fno-caret-diagnostics

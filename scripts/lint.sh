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

list_files 'src/*.cc' 'experiments/*.cc' | xargs -0 scripts/clang_tidy.py

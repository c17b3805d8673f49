#!/usr/bin/env bash
# Installs what is missing, builds, and runs the tests.
#
# Usage: scripts/test.sh [STAGE...]
#   unit     the C++ tests
#   cluster  the tests that run real processes
#   lint     format, lint and type checks
#   asan     the C++ tests, the fuzzers and a cluster under AddressSanitizer and UBSan
#   tsan     the C++ tests of the concurrent core under ThreadSanitizer
# The default is: unit cluster.
set -euo pipefail
cd "$(dirname "$0")/.."
export PATH=$PWD/.tools/bin:$PATH
core_count=$(nproc)

build_preset() {
  cmake --preset "$1" --log-level=WARNING
  cmake --build "build/$1" --target "${@:2}"
}

run_ctest() {
  ctest --test-dir "build/$1" --output-on-failure --no-tests=error -j "$core_count" "${@:2}"
}

run_pytest() {
  /usr/bin/python3 -m pytest -n "$(((core_count + 1) / 2))" "$@"
}

run_unit() {
  build_preset release all
  run_ctest release
}

run_cluster() {
  build_preset release lockstep round_trip_probe
  # Run together, the two groups can exceed the kernel's default limit of 32,768 threads.
  run_pytest --ignore=tests/faults/test_scenarios.py
  run_pytest tests/faults/test_scenarios.py
  if [[ -x .tools/bin/conda-python ]]; then
    conda-python -m pytest tests/test_python_*.py
  fi
}

run_lint() {
  build_preset release lockstep_proto_sources
  scripts/lint.sh
}

run_asan() {
  build_preset asan all
  run_ctest asan
  LOCKSTEP_BINARY=build/asan/lockstep run_pytest -m 'not slow' \
    tests/test_{search_api,router_clients,node_clients,filters,blocklist}.py
}

run_tsan() {
  build_preset tsan net_test node_test router_test server_test controller_test
  run_ctest tsan -R '^(net|node|router|server)$'
  # The controller's other tests start no thread.
  build/tsan/controller_test --gtest_filter='LeaderThreadsTest.*' --gtest_repeat=3
}

(($# > 0)) || set -- unit cluster
scripts/install-dependencies.sh --tests
for stage in "$@"; do
  echo "== $stage (at $SECONDS s)"
  "run_$stage"
done

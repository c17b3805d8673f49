#!/usr/bin/env bash
# Installs what is missing, builds, and runs the tests.
#
# Usage: scripts/test.sh [STAGE...]
#   unit     the C++ tests
#   cluster  the tests that run real processes, and an upgrade from the previous release
#   lint     format, lint and type checks
#   asan     the C++ tests, the fuzzers and a cluster under AddressSanitizer and UBSan
#   tsan     the C++ tests of the concurrent core under ThreadSanitizer
# The default is: unit cluster. With 16 cores or more, independent jobs run concurrently, and each
# prints its output, which is also in build/logs, when it ends.
set -euo pipefail
cd "$(dirname "$0")/.."
export PATH=$PWD/.tools/bin:$PATH
core_count=$(nproc)
tsan_modules=(client cluster net node router server)
# Their slow tests send queries at a fixed rate, and need a machine that compiles nothing.
load_test_files=(tests/faults/test_scenarios.py tests/test_bench.py)
declare -A job_names

# Runs the function $1, on a large machine in the background until wait_for_jobs.
start_job() {
  echo "== $1 starts at $SECONDS s"
  if ((core_count < 16)); then
    "$1"
  else
    { time "$1"; } >"build/logs/$1.log" 2>&1 &
    job_names[$!]=$1
  fi
}

# Waits for all jobs, or until only the job $1 is left. Exits, after all jobs, if one has failed.
wait_for_jobs() {
  local pid status failed_jobs=()
  while ((${#job_names[@]} > 0)); do
    if [[ ${job_names[*]} == "${1:-}" ]] && ((${#failed_jobs[@]} == 0)); then break; fi
    status=0
    wait -n -p pid "${!job_names[@]}" || status=$?
    echo "== ${job_names[$pid]} ends at $SECONDS s with exit status $status"
    # Omits Ninja's progress lines.
    sed -E '/^\[[0-9]+\/[0-9]+\] /d' "build/logs/${job_names[$pid]}.log"
    ((status == 0)) || failed_jobs+=("${job_names[$pid]}")
    unset "job_names[$pid]"
  done
  ((${#failed_jobs[@]} == 0)) || { echo "== failed: ${failed_jobs[*]}" && exit 1; }
}

has_stage() {
  [[ " ${stages[*]} " == *" $1 "* ]]
}

build_preset() {
  cmake --preset "$1" --log-level=WARNING >/dev/null
  cmake --build "build/$1" --target "${@:2}"
}

run_ctest() {
  ctest --test-dir "build/$1" --output-on-failure --no-tests=error -j "$core_count" "${@:2}"
}

# Uses one worker per $1 cores.
run_pytest() {
  /usr/bin/python3 -m pytest -n "$(((core_count + $1 - 1) / $1))" --durations=5 "${@:2}"
}

build_release() {
  if has_stage lint; then build_preset release lockstep_proto_sources; fi
  if has_stage unit; then build_preset release all; fi
  if has_stage cluster; then build_preset release lockstep round_trip_probe; fi
}

build_previous_release() {
  scripts/build-previous-release.sh
}

run_unit_tests() {
  run_ctest release
}

# Takes only the CPU time that the tests beside it leave.
lint_and_build_sanitizers() (
  renice -n 19 "$BASHPID" >/dev/null
  if has_stage lint; then scripts/lint.sh; fi
  if has_stage asan; then build_preset asan all; fi
  if has_stage tsan; then build_preset tsan controller_test "${tsan_modules[@]/%/_test}"; fi
)

run_short_cluster_tests() {
  run_pytest 4 -m 'not slow'
}

run_slow_cluster_tests() {
  run_pytest 4 -m 'slow and not many_nodes' "${load_test_files[@]/#/--ignore=}"
}

run_many_node_tests() {
  run_pytest "$core_count" -m many_nodes
}

run_conda_python_tests() {
  [[ ! -x .tools/bin/conda-python ]] || conda-python -m pytest tests/test_python_*.py
}

run_asan_tests() {
  run_ctest asan
}

run_asan_cluster_tests() {
  LOCKSTEP_BINARY=build/asan/lockstep run_pytest 4 -m 'not slow' \
    tests/test_{search_api,router_clients,node_clients,filters,blocklist,takedowns,server}.py \
    tests/test_{python_catalog,upsert_rollouts,staged_version}.py
}

run_tsan_tests() {
  run_ctest tsan -L "^($(IFS='|' && echo "${tsan_modules[*]}"))$"
  # The controller's other tests start no thread.
  build/tsan/controller_test --gtest_filter='LeaderThreadsTest.*' --gtest_repeat=3
}

run_load_tests() {
  run_pytest 2 -m slow "${load_test_files[@]}"
}

(($# > 0)) || set -- unit cluster
stages=("$@")
for stage in "${stages[@]}"; do
  [[ $stage =~ ^(unit|cluster|lint|asan|tsan)$ ]] || { echo "unknown stage: $stage" >&2 && exit 2; }
done
scripts/install-dependencies.sh --tests
mkdir -p build/logs

start_job build_release
if has_stage cluster; then start_job build_previous_release; fi
wait_for_jobs

if has_stage unit; then start_job run_unit_tests; fi
start_job lint_and_build_sanitizers
if has_stage cluster; then
  start_job run_slow_cluster_tests
  start_job run_short_cluster_tests
  start_job run_conda_python_tests
fi
wait_for_jobs run_slow_cluster_tests

if has_stage asan; then
  start_job run_asan_tests
  start_job run_asan_cluster_tests
fi
if has_stage tsan; then start_job run_tsan_tests; fi
if has_stage cluster; then start_job run_many_node_tests; fi
wait_for_jobs

# With the other cluster tests, these can exceed the kernel's default limit of 32,768 threads.
if has_stage cluster; then start_job run_load_tests; fi
wait_for_jobs
echo "== passed in $SECONDS s"

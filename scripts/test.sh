#!/usr/bin/env bash
# Installs what is missing, builds, and runs the tests.
#
# Usage: scripts/test.sh [STAGE...]
#   unit     the C++ tests
#   cluster  the tests that run real processes, and an upgrade from the previous release
#   lint     format, lint and type checks
#   asan     the C++ tests, the fuzzers and a cluster under AddressSanitizer and UBSan
#   tsan     the C++ tests of the concurrent core under ThreadSanitizer
#   large    the simulation of 1,000 nodes, which takes minutes on one core
# The default is: unit cluster. With 8 cores or more, independent jobs run concurrently, and each
# prints its output, which is also in build/logs, when it ends.
set -euo pipefail
cd "$(dirname "$0")/.."
export PATH=$PWD/.tools/bin:$PATH
core_count=$(nproc)
tsan_modules=(change_log client cluster net node router server)
# Their slow tests send queries at a fixed rate, and need a machine that compiles nothing.
load_test_files=(tests/faults/test_scenarios.py tests/test_bench.py)
# Their slow tests have a job of their own.
upgrade_test_files=(tests/test_upgrade.py tests/test_merged_size.py)
# It mostly waits, for longer than any other job.
long_test='tests/test_node_resources.py::test_resources_are_flat_over_cutovers[400]'
test_timeout_s=1800
declare -A job_names
failed_jobs=()

read_stolen_seconds() {
  awk -v tick_rate="$(getconf CLK_TCK)" 'NR == 1 { print int($9 / tick_rate) }' /proc/stat
}

# Sets available_core_count to the CPU time that one busy loop per core gets. Unlike core_count, it
# follows a CPU quota, other programs and the time that a hypervisor steals.
measure_available_cores() {
  local TIMEFORMAT=%P percent
  percent=$({ time {
    for ((index = 0; index < core_count; ++index)); do timeout 2 sh -c 'while :; do :; done' & done
    wait
  }; } 2>&1)
  available_core_count=$(((${percent%[.,]*} + 99) / 100))
  echo "== $available_core_count of $core_count cores are available"
}

run_timed_job() {
  local stolen_seconds
  stolen_seconds=$(read_stolen_seconds)
  # shellcheck disable=SC2064
  trap "echo stolen \$((\$(read_stolen_seconds) - $stolen_seconds)) core-seconds" EXIT
  time "$1"
}

# Runs the function $1, on a large machine in the background until wait_for_jobs.
start_job() {
  echo "== $1 starts at $SECONDS s"
  if ((core_count < 8)); then
    # A failure exits the script.
    failed_jobs=("$1")
    "$1" 2>&1 | tee "build/logs/$1.log"
    failed_jobs=()
  else
    run_timed_job "$1" >"build/logs/$1.log" 2>&1 &
    job_names[$!]=$1
  fi
}

# Waits for the named jobs, by default for all.
wait_for_jobs() {
  local pid status name awaited_count
  while true; do
    awaited_count=0
    for name in "${job_names[@]}"; do
      if [[ " $* " == *" $name "* ]] || (($# == 0)); then
        ((++awaited_count))
      fi
    done
    ((awaited_count > 0)) || break
    status=0
    wait -n -p pid "${!job_names[@]}" || status=$?
    echo "== ${job_names[$pid]} ends at $SECONDS s with exit status $status"
    # Omits Ninja's progress lines.
    sed -E '/^\[[0-9]+\/[0-9]+\] /d' "build/logs/${job_names[$pid]}.log"
    ((status == 0)) || failed_jobs+=("${job_names[$pid]}")
    unset "job_names[$pid]"
  done
}

exit_if_jobs_failed() {
  ((${#failed_jobs[@]} == 0)) || exit 1
}

# Repeats the failed assertions, compiler errors and sanitizer reports at the end of the output.
print_failures() {
  local name
  for name in "${failed_jobs[@]}"; do
    echo "== failed: $name, whose whole output is in build/logs/$name.log"
    awk '/: Failure$/ { last_line = NR + 5 }
         NR <= last_line || /^(E  |>  |FAILED|ERROR |SUMMARY: |\[  FAILED  \])|error: |\*\*\*|^tests\/.*py:[0-9]+: / {
           if (++line_count <= 60) print substr($0, 1, 300)
         }' "build/logs/$name.log"
  done
}

# Leaves the calling job only the CPU time that the tests do not use. At a nice value of 19, it would
# still take five times the share of the threads that Lockstep runs at idle priority.
set_idle_priority() {
  chrt --idle --pid 0 "$BASHPID"
}

has_stage() {
  [[ " ${stages[*]} " == *" $1 "* ]]
}

build_preset() {
  cmake --preset "$1" --log-level=WARNING >/dev/null
  cmake --build "build/$1" --target "${@:2}"
}

run_ctest() {
  ctest --test-dir "build/$1" --output-on-failure --no-tests=error --timeout "$test_timeout_s" \
    -j "$(((available_core_count + 1) * 2 / 3))" "${@:2}"
}

# Uses one worker per $1 available cores.
run_pytest() {
  /usr/bin/python3 -m pytest -n "$(((available_core_count + $1 - 1) / $1))" --durations=10 \
    --timeout="$test_timeout_s" "${@:2}"
}

run_confined_pytest() {
  TEST_WORKER_CORE_COUNT=4 run_pytest "$@"
}

build_release() {
  if has_stage unit; then build_preset release all; fi
  if has_stage large; then build_preset release simulation_test; fi
  if has_stage cluster; then build_preset release lockstep round_trip_probe; fi
}

build_previous_release() {
  scripts/build-previous-release.sh
}

run_upgrade_tests() {
  run_confined_pytest 8 -m slow "${upgrade_test_files[@]}"
}

run_large_simulation() {
  build/release/simulation_test --large --gtest_filter='*Thousand*'
}

run_unit_tests() {
  run_ctest release
}

build_sanitizers() {
  set_idle_priority
  if has_stage asan; then build_preset asan all; fi
  if has_stage tsan; then build_preset tsan controller_test index_test "${tsan_modules[@]/%/_test}"; fi
}

run_lint() {
  set_idle_priority
  scripts/lint.sh
}

run_short_cluster_tests() {
  run_confined_pytest 3 -m 'not slow'
}

run_slow_cluster_tests() {
  run_confined_pytest 3 -m 'slow and not many_nodes' "${upgrade_test_files[@]/#/--ignore=}" \
    "${load_test_files[@]/#/--ignore=}" --deselect="$long_test"
}

run_long_cluster_test() {
  run_confined_pytest "$core_count" "$long_test"
}

run_many_node_tests() {
  run_pytest "$core_count" -m many_nodes
}

run_conda_python_tests() {
  [[ -x .tools/bin/conda-python || ${CI:-} == true ]] || return 0
  # Only this Python runs the Parquet tests, which would skip themselves without these modules.
  PYTHONPATH=python conda-python -c 'import lockstep.parquet, pyarrow.parquet'
  conda-python -m pytest tests/test_python_*.py
}

run_asan_tests() {
  run_ctest asan
}

run_asan_cluster_tests() {
  # The omitted tests limit the router's memory to less than AddressSanitizer's quarantine needs.
  LOCKSTEP_BINARY=build/asan/lockstep run_confined_pytest 3 -m 'not slow' \
    -k 'not large_list_of_strings and not million_blocked_strings' \
    tests/test_{search_api,router_clients,node_clients,filters,blocklist,takedowns,server}.py \
    tests/test_{python_catalog,write_api,write_rollouts,staged_version}.py
}

run_tsan_tests() {
  run_ctest tsan -L "^($(IFS='|' && echo "${tsan_modules[*]}"))$"
  # The controller's other tests start no thread.
  build/tsan/controller_test --gtest_filter='LeaderThreadsTest.*' --gtest_repeat=3
  build/tsan/index_test --gtest_filter='*ReadersRun*/exact_cosine:*ReadersRun*/ivf_l2'
}

run_fault_scenarios() {
  run_pytest 2 -m slow tests/faults/test_scenarios.py
}

# Their rollouts have a deadline, and nodes stage with the CPU time that others leave.
run_timed_scenarios() {
  run_pytest 4 -m slow tests/test_bench.py
}

(($# > 0)) || set -- unit cluster
stages=("$@")
for stage in "${stages[@]}"; do
  [[ $stage =~ ^(unit|cluster|lint|asan|tsan|large)$ ]] || { echo "unknown stage: $stage" >&2 && exit 2; }
done
scripts/install-dependencies.sh --tests
mkdir -p build/logs
trap print_failures EXIT

measure_available_cores
start_job build_release
# Tests of several jobs run it.
if has_stage cluster; then start_job build_previous_release; fi
wait_for_jobs
exit_if_jobs_failed

if has_stage large; then start_job run_large_simulation; fi
if has_stage unit; then start_job run_unit_tests; fi
if has_stage asan || has_stage tsan; then start_job build_sanitizers; fi
# A saturated machine is a fault that the cluster tests did not inject.
wait_for_jobs run_unit_tests
if has_stage cluster; then
  measure_available_cores
  start_job run_long_cluster_test
  start_job run_slow_cluster_tests
  start_job run_short_cluster_tests
  start_job run_upgrade_tests
  start_job run_conda_python_tests
fi
wait_for_jobs build_sanitizers
# No test waits for lint, so it overlaps the sanitizers' tests.
if has_stage lint; then start_job run_lint; fi
wait_for_jobs run_{short_cluster,slow_cluster,upgrade,conda_python}_tests

measure_available_cores
if has_stage asan; then start_job run_asan_tests; fi
if has_stage tsan; then start_job run_tsan_tests; fi
wait_for_jobs run_{asan,tsan}_tests

if has_stage asan; then start_job run_asan_cluster_tests; fi
if has_stage cluster; then start_job run_many_node_tests; fi
wait_for_jobs

# With the other cluster tests, these can exceed the kernel's default limit of 32,768 threads.
if has_stage cluster; then
  measure_available_cores
  start_job run_fault_scenarios
  wait_for_jobs
  start_job run_timed_scenarios
fi
wait_for_jobs
exit_if_jobs_failed
echo "== passed in $SECONDS s"

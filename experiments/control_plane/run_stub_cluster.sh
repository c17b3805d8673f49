#!/usr/bin/env bash
# Measures activations and the delivery of log entries with three etcd members on loopback and stub
# nodes and routers. Then confines them all to two cores for 15 s, stops the nodes for 6 s, and
# measures how long the nodes take to hold leases again.
#
#   cmake --build --preset release --target lockstep stub_cluster
#   experiments/control_plane/run_stub_cluster.sh [NODES=1000] [SHARDS=480] [FIRST_PORT=23790] [FLAG...]
#
# NODES is a multiple of 4. The nodes run at the lowest priority, because each stands for a machine.
set -euo pipefail
build=${BUILD_DIRECTORY:-$(dirname "$0")/../../build/release}
node_count=${1:-1000} shard_count=${2:-480} port=${3:-23790}
directory=$(mktemp -d -p /dev/shm)
pids=()
trap 'kill -KILL "${pids[@]}"; wait 2>/dev/null; rm -rf "$directory"' EXIT
ulimit -n "$(ulimit -Hn)"

members=() endpoints=()
for index in 0 1 2; do
  members+=("etcd-$index=http://127.0.0.1:$((port + 3 + index))")
  endpoints+=("127.0.0.1:$((port + index))")
done
for index in 0 1 2; do
  "$build/libexec/etcd" --name "etcd-$index" --data-dir "$directory/etcd-$index" \
    --{listen,advertise}-client-urls="http://${endpoints[index]}" \
    --{listen,initial-advertise}-peer-urls="${members[index]#*=}" \
    --initial-cluster "$(IFS=,; echo "${members[*]}")" --pre-vote \
    --auto-compaction-retention 5s 2>"$directory/etcd-$index.log" &
  pids+=($!)
done
sleep 3
flags=(--etcd-endpoints "$(IFS=,; echo "${endpoints[*]}")" --data-directory "$directory" "${@:4}")
for index in 0 1 2 3; do
  nice -n 19 "$build/stub_cluster" "${flags[@]}" --nodes $((node_count / 4)) \
    --first-node $((index * node_count / 4)) >"$directory/nodes-$index.log" &
  pids+=($!)
done
timeout 240 "$build/stub_cluster" "${flags[@]}" --nodes "$node_count" --shards "$shard_count" \
  >"$directory/leader.log"
grep -v '^appended' "$directory/leader.log" | tail -n 10
awk -v node_count="$node_count" '
  $1 == "appended" { append_time[$2] = $3; expected_count += node_count }
  $1 == "received" && $2 in append_time {
    ++received_count
    if ($3 - append_time[$2] > worst_delay) worst_delay = $3 - append_time[$2]
  }
  END { printf "append to a node: worst %.0f ms, %d of %d received\n", 1000 * worst_delay, received_count, expected_count }
' "$directory/leader.log" "$directory"/nodes-*.log
echo "expired node leases: $(cat "$directory"/nodes-*.log | grep -c 'has expired' || true)"

"$build/lockstep" controller --name controller --data-directory "$directory/controller" \
  --store "$directory/store" "${flags[@]:0:2}" 2>"$directory/controller.log" &
pids+=($!)
set_cores() {
  for pid in "${pids[@]}"; do taskset --all-tasks --cpu-list --pid "$1" "$pid" >/dev/null 2>&1 || true; done
}
count_leases() {
  # The keys below /lockstep/nodes/.
  local range='{"key": "L2xvY2tzdGVwL25vZGVzLw==", "range_end": "L2xvY2tzdGVwL25vZGVzMA==", "count_only": true}'
  curl --silent --noproxy '*' --max-time 2 "http://${endpoints[0]}/v3/kv/range" --data "$range" |
    grep -oP '"count":"\K\d+' || echo 0
}
sleep 8
all_cores=$(taskset --cpu-list --pid $$ | cut -d: -f2 | tr -d ' ')
set_cores 0,1
sleep 15
# On fast cores that alone may expire no lease.
kill -STOP "${pids[@]:3:4}"
sleep 6
kill -CONT "${pids[@]:3:4}"
set_cores "$all_cores"
SECONDS=0 counts=() full_count=0
while ((SECONDS < 60 && full_count < 5)); do
  counts+=("$(count_leases)")
  full_count=$((counts[-1] == node_count ? full_count + 1 : 0))
  ((full_count == 1)) && recovery_seconds=$SECONDS
  sleep 1
done
echo "node leases each second: ${counts[*]}"
if ((full_count == 5)); then echo "recovered after $recovery_seconds s"; else echo "not recovered after 60 s"; fi

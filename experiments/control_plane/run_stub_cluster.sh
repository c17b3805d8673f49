#!/usr/bin/env bash
# Measures activations with three etcd members on loopback and stub nodes and routers.
#
#   cmake --build --preset release --target lockstep stub_cluster
#   experiments/control_plane/run_stub_cluster.sh [NODES=1000] [SHARDS=480] [FIRST_PORT=23790] [FLAG...]
#
# NODES is a multiple of 4. The nodes run at the lowest priority, because each stands for a machine.
set -euo pipefail
build=$(dirname "$0")/../../build/release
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
    --initial-cluster "$(IFS=,; echo "${members[*]}")" --pre-vote 2>"$directory/etcd-$index.log" &
  pids+=($!)
done
sleep 3
flags=(--etcd-endpoints "$(IFS=,; echo "${endpoints[*]}")" --data-directory "$directory" "${@:4}")
for index in 0 1 2 3; do
  nice -n 19 "$build/stub_cluster" "${flags[@]}" --nodes $((node_count / 4)) \
    --first-node $((index * node_count / 4)) >"$directory/nodes-$index.log" &
  pids+=($!)
done
timeout 240 "$build/stub_cluster" "${flags[@]}" --nodes "$node_count" --shards "$shard_count" | tail -n 10
echo "expired node leases: $(cat "$directory"/nodes-*.log | grep -c 'has expired' || true)"

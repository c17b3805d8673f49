#!/usr/bin/env bash
# Usage: scale-down.sh drain|remove
# Acts on the servers $SERVER_PREFIX<index> whose index is $SERVER_COUNT or higher.
set -euo pipefail
names=$(lockstep status --json | jq -r '.nodes[].name
  | select(ltrimstr(env.SERVER_PREFIX) | test("^[0-9]+$") and tonumber >= (env.SERVER_COUNT | tonumber))')
if [[ $1 == drain ]]; then
  # Mark all first, so that no replica moves to a server that also leaves.
  for name in $names; do lockstep drain-node --no-wait "$name"; done
  for name in $names; do lockstep drain-node "$name"; done
else
  for name in $names; do
    until lockstep remove-node "$name"; do sleep 2; done
  done
fi

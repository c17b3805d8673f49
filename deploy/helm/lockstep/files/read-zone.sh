#!/usr/bin/env bash
# Writes the label $ZONE_LABEL of the Kubernetes node $NODE_NAME as the server's --config file.
set -euo pipefail
account=/var/run/secrets/kubernetes.io/serviceaccount
host=$KUBERNETES_SERVICE_HOST
[[ $host != *:* ]] || host="[$host]"
curl --fail --silent --show-error --max-time 30 --cacert "$account/ca.crt" \
  --header "Authorization: Bearer $(<"$account/token")" \
  "https://$host:$KUBERNETES_SERVICE_PORT/api/v1/nodes/$NODE_NAME" |
  jq -r '.metadata.labels[env.ZONE_LABEL] // error("node \(env.NODE_NAME) lacks \(env.ZONE_LABEL)")
    | "zone = \(tojson)"' >/var/lib/lockstep/zone.toml

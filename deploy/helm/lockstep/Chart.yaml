apiVersion: v2
name: lockstep
description: Sharded, replicated vector retrieval with whole-version cutover
version: 0.4.0
appVersion: 0.4.0
# For the deletion of a removed server's volume.
kubeVersion: ">=1.27.0-0"

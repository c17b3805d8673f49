# docs/operations/kubernetes.md explains the installation.

image:
  # Required. No image is published: build deploy/Containerfile.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

store:
  # Set exactly one: s3://bucket/prefix, or a ReadWriteMany claim, which is mounted at /store.
  uri: ""
  claimName: ""
  # A Secret of AWS_* variables.
  environmentSecret: ""
clusterName: default

# Secrets that must exist. The defaults are NAME-tls, with tls.crt, tls.key and ca.crt, and
# NAME-tokens, with search, write and admin.
tlsSecret: ""
tokenSecret: ""

# The label of Kubernetes nodes that gives a server its --zone. Reading it needs a ClusterRole.
# If it is empty, each server is a failure domain of its own.
zoneLabel: topology.kubernetes.io/zone
# No machine runs two pods of one component.
spreadsOverHosts: true
clusterDomain: cluster.local
# The delay between two restarts of an update. Keep it at or above the TTL of the cluster DNS.
minReadySeconds: 30
storageClassName: ""
# For example, the role of IRSA.
serviceAccountAnnotations: {}
podAnnotations: {}
nodeSelector: {}
tolerations: []

server:
  # A multiple of the number of zones.
  count: 3
  # The thread count and --index-memory-limit follow the limits.
  resources:
    limits: {cpu: 8, memory: 16Gi}
  diskSize: 50Gi
  args: []

controller:
  count: 3
  resources:
    requests: {cpu: 500m, memory: 1Gi}
  # For example, [--replicas=3, --min-replicas=2].
  args: []

etcd:
  # It cannot be changed after the installation.
  count: 3
  resources:
    requests: {cpu: 500m, memory: 512Mi}
  diskSize: 8Gi

# `lockstep ingest kafka`.
ingest:
  count: 0
  brokers: []
  topic: ""
  # A Secret whose key lockstep.toml is the --config file, for properties with a password.
  configSecret: ""
  resources:
    requests: {cpu: 500m, memory: 512Mi}
  args: []

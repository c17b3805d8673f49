# Architecture

## Problem

One query needs all 48 shards of one version, 80,000 times a second, while versions change and
machines fail. Systems that do this fail in recurring ways: a router hears "dropped" before "loaded"
and answers from a partial set; a client flips on a version number before its routes exist; a
two-step switch exposes both indexes; a restored coordinator forgets what is active. Each is a
disagreement between two pieces of state that change at different times.

## Options

The figures in this file are derived from sizes, not measured. The measurements are in the entries
of each part.

### Where the cluster's state lives

| Option | For | Against |
|---|---|---|
| One etcd key per assignment, plus keys for the epoch and the rollout | Small writes; a node watches only its own keys | A wave of 144 assignments passes etcd's limit of 128 operations per transaction, so readers can see half a wave. No single process holds the whole state, so an etcd restored from a backup cannot be repaired from the survivors. |
| **One numbered message at one key** | Every change is one compare-and-swap. Every node and router holds a full copy, so recovery is "adopt the newest copy", and any peer can hand it over. Nothing can be reordered. | Each change sends the whole table to every process: about 20 KB for 144 replicas and 250 KB for 1,000 nodes. etcd's 1.5 MiB request limit bounds the cluster: the first estimate was 15,000 replicas, but the finished table, with three versions and the controller's state, fits about 1,800 shards at 3 replicas on a few nodes. `build` stops at 1,500, which still fits on 1,500 nodes (1.16 MB measured). |
| Own consensus in the controllers | No etcd | A second consensus implementation to get right |

The single message won: it removes the reordering failures by construction, and its cost appears only
far beyond the target size.

### What correctness rests on

Leases and clocks decide only liveness. Each sub-query names the digest of its manifest and its
shards, each reply repeats them, and the merge counts each shard once. A stale router, a paused
controller or a restored etcd can therefore cause an error or a retry but not a mixed answer.

### How bytes reach a node

Segments, quantizers, sample queries, manifests and blocklists are all blobs named by SHA-256, and
all go through one loader: disk cache, then peers, then the store. The digest is computed over the
memory that will be searched, not over the file, so a disk that changes between the check and the
load cannot matter. XXH3 would be about ten times faster than SHA-256, but a name must also resist
deliberate collisions, and operators can check a SHA-256 name with `sha256sum`.

Segments are read into anonymous huge-page memory and not mapped from the file. A mapped file is
evicted under memory pressure, which is the cold-swap failure again at an unpredictable time, and its
residency cannot be accounted to the byte.

### Plumbing

- etcd is called through gRPC with a small protocol file of our own. Its JSON gateway would add
  base64 to every table and needs a streaming HTTP client for watches.
- A watch sends a progress request twice a second. etcd closes connections that send keepalive pings
  more often than every 5 s, so pings alone would leave a router behind a paused member for 20 s.
- A report write is conditional on the key's last revision. Without that, a write that timed out on
  one member could be applied after its successor and resurrect an old report.
- HTTP is Boost.Beast. cpp-httplib holds a thread per connection, so a few slow clients stall it.
- One compiler, Clang 19, serves the release, the sanitizers, libFuzzer and clang-tidy.

# Garbage collection beside builds, rollouts and blocklist updates

## Problem

Blobs are shared by content. A collector can list a blob as unreferenced, a build can then write the
same digest or reuse it from its base, and the collector can then delete it. Neither a directory nor
every S3 server offers a delete that is conditional on the modification time.

## Options

| Option | Flaw |
|---|---|
| Keep blobs younger than a grace period, and have builds rewrite theirs | A window remains between the check and the delete, and a refresh reuses old blobs without writing them |
| Builds register the digests that they use | The same window, for each digest |
| Move blobs to a trash prefix and delete them later | S3 has no rename, so it copies gigabytes, and readers need a second lookup |
| A shared lock for builds, an exclusive one for the collector | The collector is busy while any build runs, and for 5 minutes after one is killed |

The lock was chosen: it is the only option with a short correctness argument, and a collection that
waits costs only storage. Each side writes its lock object and then lists the others, which needs no
conditional write. Expiry compares two timestamps of the store. A holder stops writing once it has
not renewed for half of the timeout, by its own monotonic clock. No timing was measured; the tests
in `store_lock_test.cc` and `garbage_collector_test.cc` force each interleaving.

## What the lock does not cover

- **A rollout of an old version during a collection.** The collector deletes names first and asks
  the cluster again. If the answer names a deleted version, or does not come, it restores the names.
  The controller lists a name from before it reads the manifest until the rollout is recorded,
  answers only after a fenced write, and records a rollout only in the leadership term in which it
  read the manifest. So a rollout either is in the answer or finds no name. A collector that is
  killed before it restores a name has deleted no blob, and later ones refuse to run.
  The first design waited 3 s before the second question. That was unsafe even without a pause:
  admission waits up to 40 s for the previous version to become idle. Having the controller take the
  shared lock was rejected, because a killed collector would block rollouts for 5 minutes.
- **The blocklist.** The controller must not wait for a collection, so it takes no lock. Blobs of no
  version stay for an hour, and each blob's time is read again just before its deletion.
- **A split build** holds no lock between its steps, so its records in `builds/` are roots.

## Wrong first version

The first collector trusted the running cluster's references alone. After a total loss of etcd, a
new cluster on the same store knows nothing of its predecessor's blocklist, which is still waiting
to be recovered from `control/`, and the collector would have deleted it as an orphan. It now refuses
a store with another cluster's state. For the same reason it refuses a cluster that has no version,
and one whose manifests are not in this store.

# The launcher: ports, credentials and resuming

`lockstep up` must publish an `argv` that restarts each process with no environment, while other clusters
start on the same machine and tests kill processes at will.

## Ports

| Option | Why not |
|---|---|
| Port 0, and let each process report its port | `argv` would restart the process on another port, and etcd needs its peers' URLs beforehand. |
| Bind port 0, close it, pass the number | The number is in the ephemeral range. Any outgoing connection can take it while the process is down. |
| Probe a port below the ephemeral range | Two launchers can probe the same port, and a later one can take the port of a killed process. |
| Lock files | They are shared by file system, not by network namespace, and by default not between users. |

Chosen: blocks of three ports outside the ephemeral range, each locked by an abstract Unix socket for the
life of `up`. The lock has the scope of a port, and the kernel releases it. The search starts at a random
block, so that a stopped cluster usually finds its ports again. These options were compared by reasoning;
`test_simultaneous_clusters_get_disjoint_ports` checks the result.

## Credentials

`cluster.json` and `/proc/PID/cmdline` are world-readable, so `argv` may hold only paths. `up` copies
certificates and tokens to `DIR/secrets` (mode 0700). The S3 store reads `AWS_*` variables, so with an S3
store `argv` starts with `/bin/sh`, which sources a file from that directory and then executes the server. A
flag for an environment file would have done the same with a parser of our own. Children inherit no
`LOCKSTEP_*` variable: otherwise the first start and a restart could differ.

## Stopping and resuming

Children get `PR_SET_PDEATHSIG`, so even SIGKILL of `up` leaves none. An orderly stop goes role by role with
750 ms for each: controllers first, so that they plan no repair, and etcd last, so that leases are revoked.

With 144 nodes and three etcd members, on 32 shared cores at a load average near 150 (one run): ready after
6.3 s, a rollout of one million SIFT descriptors complete after 7.0 s, stopped after 1.5 s. All 200 top-300
answers equalled a float64 brute-force search in ids and scores, 698 tied scores included.

## An etcd member without its log

The first version refused to resume if one etcd member had lost its directory. The second had `up` remove and
add that member, but left `argv` and the systemd unit to etcd's own checks. Both were wrong guesses:

| Arguments of the empty member | etcd 3.4 |
|---|---|
| `--initial-cluster-state=new` | Refuses only if it reaches a peer while starting. Otherwise it derives its old id from the arguments. |
| `--initial-cluster-state=existing`, the unit's supposedly safe default | Takes its old id from any peer. In a test it elected a stale member while the only member with an acknowledged write was down. |

A marker file cannot tell a first start from a lost disk, because it is lost too, and a flag for the first
start is left in place by mistake and prevents a restart from `argv` after the loss of all members. So
`lockstep etcd` asks the others. Without a log it serves its state on the peer port, and starts only when a
quorum has given it a new id, or when every member reports that it has no log. A second state, `ready`,
keeps a member from starting etcd before the others have seen it empty. The price: a first start needs all
members, not a majority.

## Wrong first choices in the admin commands

- `retire` waited for `complete`, which also restores the replica count and so can wait for a dead node. It now
  waits 10 s at most.
- The client tried the controllers in turn, so a paused one cost each command a 3 s timeout. It now asks all at
  once.
- `blocklist add` waited until all listed routers had confirmed. With the control plane cut off, the list was
  empty and the command reported success while no router had the change. The fault suite found this.

## A member with a new name

A new name was added beside the dead member. etcd's own check permits that while the dead host's connections are open,
so the quorum rose to 3 of 4, and the new member then exited because its `--initial-cluster` had three entries. Refusing
and asking for `etcdctl member remove` is safe, but is one more step with TLS flags during an incident. A learner never
counts towards the quorum, but something must promote it after `exec`. So the launcher removes the members that
`--initial-cluster` omits, provided that they do not answer and that all listed ones do, and adds itself last.

# The time of CI

## Problem

A run without a compiler cache took 26.5 minutes on 32 cores at release 0.1.0, and the code has grown since, to about 500
C++ files. The stages ran one after another. Builds kept every core busy, and cluster tests left most of them idle.

## Changes

CPU times are user time, on a 32-core AMD EPYC virtual machine that other jobs shared.

| Change | Result |
|---|---|
| A clang-tidy plugin that skips declarations in system headers | On four sample files, clang-tidy took 10 to 19 s and the parser alone 2 to 5 s. With the plugin one of them took 4.2 s in place of 9.7 s, with the same finding, and all files take 37 CPU-minutes. |
| Precompiled headers, and no benchmarks or experiments, in the sanitizer presets | Lint and both sanitizer builds take 102 CPU-minutes together. These two changes were not measured alone. |
| Lint and the sanitizer builds run at the lowest priority beside the cluster tests | The cluster tests use about 30 CPU-minutes in 5 minutes, so the builds fit in their idle time. |
| CTest runs slow modules as several GoogleTest shards | Under AddressSanitizer, `controller_test` had not finished after 6 minutes in one process. |
| The previous release is built beside the current one | 19 CPU-minutes at `-O1`, against 43 for the current one. |
| The previous release, now 0.2.0, is built with precompiled headers before any cluster test | It was built in the job of the upgrade tests, and twice a test of another job ran before it existed. |
| The members of a simulation share each decoded table, and it links jemalloc | Decoding and freeing tables took 77% of the 1,000-node run, which had not finished after 20 CPU-minutes at a load average above 130. It now takes 7 there, on one core beside the other jobs. |
| Lint starts after the sanitizer builds, and overlaps their tests | Before, those tests waited for lint and the builds, which took 680 s together in a cold run. Not measured alone. |

## The suppressions of ThreadSanitizer

`race:libgpr.so` and `race:grpc::internal::` hid every race in a gRPC handler, because a pattern is also matched against
the callers of an access and the stack that created its thread. Without them and `race:libgrpc.so`, two test programs had 117
reports. All but two concerned the request object that gRPC allocates on one thread and runs on another, so that
allocation is now the pattern. A death test requires a report for a race in a handler.

## A host that steals half of the cores

One run took over 45 minutes while the hypervisor took 45% to 68% of the machine. AddressSanitizer's unit tests and its cluster tests took 15 minutes each, and one call of the latter
failed with gRPC's keepalive timeout. In two profiles, 35% and 75% of the samples were in `log-read` threads, nearly all in kernel spinlocks and TLB shootdowns.
`ReadEntriesConcurrently` starts a thread per log entry, and a shootdown waits for every stolen core. At 730 new threads a second, two small clusters in restores then filled the machine.
Threads that last for a whole range of entries would avoid that. `EntryPrefetcher` now has those.

## Rejected

- Precompiled headers in the release preset. They hide a missing `#include`, so one build has to do without them.
- One clang-tidy run per module on concatenated files. Names in anonymous namespaces collide, and some checks look only at
  the main file. Not built.
- All cluster tests beside the builds. The demo sends a fixed rate and had queries shed, and two clusters of 144 nodes,
  at about 70 threads a process, reached the kernel's limit of 32,768. Those tests now run later, and the two large
  clusters one at a time.

## Tests that read a running process's directory

`test_upgrade.py` failed once in CI: a file of a node's cache was gone after its restart. On four loaded cores the
same steps failed in 4 of 24 runs, and each time the only missing file was the blocklist's blob that the preceding
takedown had replaced. `blocklist add` returns once the routers confirm, so a node can delete the old blob after the
test has listed it. The other guess, a temporary file, did not occur. The test now compares the files that a manifest
names, and holds them open so that a second fetch cannot reuse an inode: 64 of 64 runs pass under the same load.

Reading the other tests for this kind of race found `stat` after `glob`, and `rmtree`, in directories that a process
still wrote to. None had failed yet; `harness/files.py` replaces them. Repetition under load found one other cause: the
scenario test used the fixed port 7000.

A test that asserts the effect of a command which only waits for etcd (`abort`) or for the routers (`blocklist`) passes
unless a process is late. One such test failed in five runs of the suite on an overloaded machine. A temporary sleep in
`Member::AdoptTable` finds the others in one run: 150 ms on nodes alone failed two more, and 120 ms on routers none.

## Tests that depend on the machine's speed

| Test | Cause | Replacement |
|---|---|---|
| The cost ratio of a staged version | It expected over 2 for 100 times the rows. Selecting the hits dominates a search of 300 rows, so the ratio was 1.8 to 2.8 with AVX-512, and 6 of 212 runs on ten loaded cores failed. | 1,000 times the rows give 8.6 to 14.4 in 40 runs, and the bound is 3. |
| A low live recall | The test first ranked 500 queries on the same cluster, and the window sampled those too. Exact searches run at idle priority, so 3 of 8 loaded runs had not replaced them in 60 s. | A new cluster gets only the hard queries: 8 of 8. |
| The peak-hour scenario on one machine | Its CPU sampler read a restarted server's pid file between the truncation and the write, once. | The file is replaced by a rename. |
| The cached files across an upgrade | A node deletes the files of retired versions. The first fix skipped their manifests' content, but an upsert's manifest names the digest of its base. | The digests of retired manifests are removed from the list. |

Builds beside the tests ran at nice 19, which has five times the weight of the idle priority that nodes use for staging
and exact searches. They now run at idle priority too.

One run of `SearchClientTest.EveryCallOfABacklogGetsOneReply` under ThreadSanitizer reported a race in its mock server.
That had refused a call for lack of a thread, and later freed the handler of such refusals. Both accesses and the wait
between them are inside the uninstrumented gRPC library, so that class is suppressed; it calls no code of Lockstep.

## A cold run on ten cores

A run on a machine that had lost up to two thirds of its cores exceeded 90 minutes. A run then took 679 CPU-minutes.

| Change | Result |
|---|---|
| Precompiled headers in the release build too. clang-tidy runs without them, so it finds a missing `#include`. | All targets take 37 CPU-minutes in place of 77. |
| The compiler's cache is shared by all checkouts. | A fresh clone of a built commit compiles in under a minute. |
| The previous release and clang-tidy's passes are cached by content. | 17 CPU-minutes less, and clang-tidy only on changed files. |
| The `ivf` tests of one metric share a process and its trained catalog, on two threads. | One metric's 27 cases take 40 CPU-seconds, against 124 in a process each. |
| Only modules with fuzzers have coverage instrumentation. | With the row above, the unit tests under AddressSanitizer take 66 CPU-minutes in place of 114. |
| Each cluster test is confined to four cores, and the number of workers follows the CPU time that busy loops get. | Not measured alone. |

Confined to 10 cores with empty caches, beside other work, commit `79d13b8d` took 48 minutes and 386 CPU-minutes. That excludes
clang-tidy, because a format error ended the lint job.

Two first attempts to share the cache failed. A precompiled header contains its own absolute path, so its bytes differ in
each checkout: ccache now hashes the preprocessed text in its place. CMake also passes the header's text by an absolute
path, which ccache does not rewrite: 7% of the files hit until that flag was dropped.

`test_peak_hour_scenario_on_one_machine` had failed twice on the slow machine, because its rollout did not end within the load's 45 s. Nodes
merge lists at a low priority. On three cores beside six busy loops, a merge of 4.6 MiB took 1 to 2 s, and the rollout ended at 45.3 s, against 23 s
without them. The test ran beside 16 fault scenarios, and now runs after them, with the same limits.

## A crash of the large simulation

The 1,000-node simulation crashed in a `stop_callback`, in two of two runs. The first guess was a TBB worker that runs the scheduler, since
the process had new threads. A guard page showed an overflow of the leader's 256 KiB fiber stack into its neighbour: the solver's
displacement search had recursed over 600 nodes. Threads have 8 MiB, so only the simulation was affected. Fibers now have 1 MiB.

## Three tests that failed in one full run

- `test_router_starts_with_a_large_list_of_strings_in_little_memory` measured 201 MiB against a limit of 200. The allocator keeps freed
  pages for a second, so the peak depended on how fast the takedowns were read: 165 to 201 MiB. The load of a blocklist now returns
  the pages before each takedown, and eight runs measured 146 to 148 MiB.
- `test_written_hits.py` waited for a search that costs less than a scan of the written rows. With these rows that holds before the
  compaction and not after it, so the tests passed or timed out by a race. They now wait for the count of compactions to settle.
  No metric shows that cells exist; under an exact scan the strict expected failure with three topics would pass, and so fail the run.
- `test_killed_servers_restart_with_only_the_store_after_an_earlier_stop` killed a server 30 ms after its restart. By a reading of the code,
  its saved table did not yet list it as serving, and it waited for a controller. The first guess was a wrong test, which got a wait for the saved
  table. A reviewer of the tests rejected that: a restart with only the store is promised. The bug is open, and
  `test_server_killed_right_after_a_restart_answers_with_only_the_store` shows it in each run. A fix would make readiness wait for a saved table
  that lists the node as serving.

## A status from before the refill of etcd

`test_one_stale_server_does_not_refill_etcd_during_a_store_outage` once read `staging` in place of `aborted`. While a recovery is blocked, the
status shows the newest copy of the table, here the stale server's. The leader counted the refill one step before it published the refilled
table, and the test reads the status as soon as the count rises. The leader now counts the refill after it has published the table.

# Search threads that lose their cores

## Problem

Every search of a [circular scan](circular-scan.md) needs nearly every partition, so all wait for a thread that is preempted during a step. Since threads have
[cores of their own](circular-scan.md#cores-of-their-own), the kernel cannot move such a thread either. On 24 servers at full load, 23 search threads waited for a
core while 85 ran and 41 cores idled.

## Options

| Option | Outcome |
|---|---|
| No binding | The worst tail beside busy competitors; see below. |
| A thread without a step swaps cores with the stalled one (chosen) | The step continues at once on a core that is known to be free. The contended core goes to the thread that is woken last. |
| A wake-up that is 1 ms late no longer counts, and that thread is woken last (chosen) | Also applies to a virtual CPU that the hypervisor is slow to resume. |
| A step is late after 0.4 ms instead of 1 ms | No better in any of four cases. |
| Another thread repeats the step | Not built. It is the only remedy for a hypervisor that pauses a running thread, but that thread still reads and writes the searches when it resumes. The router's hedge covers the case. |

A thread is off its core if two consecutive readings of its CPU clock are equal. The clock of a thread whose virtual CPU is paused advances, which is as
needed: moving that thread would block the caller until the CPU resumes.

## Measurements

One server of 4 threads on 4 cores of a shared Xeon, 5.6M generated items, AVX-512, with compilers at nice 19 on the same cores. The figures are a sub-query's
mean and p99 in its node in ms, as medians of three or four alternating runs of 2 s. The p99 is interpolated in a histogram.

| Competitor | QPS | Unbound | Bound | With swaps | And late wake-ups |
|---|---|---|---|---|---|
| A second server on the same cores | 5,000 | 4.6; 26 | 4.0; 19 | 3.2; 13 | 3.2; 13 |
| A busy loop on every core | 3,000 | 7.6; 26 | 6.2; 16 | 5.0; 16 | 4.7; 14 |
| A busy loop on one core | 3,000 | 3.3; 14 | 2.6; 7.6 | | 2.4; 7.0 |
| The same | 7,000 | 21; 93 | 9.2; 29 | | 8.9; 45 |
| Real-time bursts of 20 ms, half of one core | 3,000 | 2.8; 14 | 3.5; 15 | | 3.0; 13 |
| The same | 7,000 | 11.9; 48 | 9.0; 45 | | 7.2; 27 |
| None; 2 threads with a quota of 2 cores and no cpuset | 3,000 | 4.1; 13 | 4.2; 8.3 | | 4.2; 8.8 |

Real-time bursts of 5 ms for 15% of every core gave a client's p99 of 15 to 20 ms in all variants. The gain of the rule for wake-ups is near the noise.
**Neither rule was measured by itself on separate machines,** where most lost time is the hypervisor's.

- **A mask that changes.** Threads used to keep the cores of their start, and a swap would have restored those after `taskset`. Each thread now divides
  the main thread's mask again, once a second and at each swap.
- **Two virtual cores per real core** were not measured, because no machine at hand shows them. With nearly as many threads as virtual cores, two running
  threads can share a real core while another idles. That raises the CPU time at a partial load; at saturation all threads run anyway.
- A first version kept the thread on the contended core from holding the scan's timer. With two threads nobody held it, and
  `StalledThreadDelaysNoLaterCohort` timed out.

## The event loops

Loops wait for a core about as long as they run, because one that wakes beside a search thread shares that core fairly. At saturation on one machine, their
wait doubled with this round's changes, from 45 to 90 µs per query: the search threads now leave fewer gaps. These variants alternated on 24 servers at 50,000 QPS,
three runs of 10 s each, with 25 to 35 stolen cores. None was kept.

| Variant | Loops waiting for a core | Mean ms in the router |
|---|---|---|
| None | 13.2 | 32, 39, 25 |
| Search threads at nice 5 | 10.6 | 35, 39, 29 |
| A slice of 300 µs for the loops | 13.0 | 50, 46, 25 |
| Loops at nice -20, which needs a privilege | 8.7 | 36, 50, 25 |

On one machine the short slice cut the loops' wait by 30%, and the median latency at twice the capacity from 37 to 30 ms, but nothing below the capacity.

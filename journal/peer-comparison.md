# Comparing with Faiss and Redis

## Problem

The cost targets are ratios to Faiss, so an error on the peer's side moves the verdict as much as an
error on ours. Current figures are in [docs/benchmarks/peers.md](../docs/benchmarks/peers.md).

## Choices

- CPU time, not wall time, on both sides. The same Faiss index took 412 to 762 µs per query at load
  averages from 19 to 133, so the sides also alternate.
- Faiss gets every advantage that a user could give it: batches of 4,000, the same repeated Zipf
  queries, and settings tuned on the very queries that judge its recall. Of two layouts and four
  refinement factors, `IVF16384,PQ128x4fs` with factor 2 was the cheapest in both tuning runs.
- Redis is not charged for the scatter and the merge.

## What failed

`omp_set_num_threads(1)` does not limit a pthread build of OpenBLAS, and the script read only the
calling thread's CPU time. `IndexFlatIP` then appeared to take 3,060 µs per query, which would have made
it faster than `exact`. That figure implies 400 GFLOPS on one core, above the processor's peak. With
the BLAS library limited too it takes 8,080 to 12,200 µs. The unsharded IVF index had appeared as 323 to
492 µs for the same reason.

With both libraries unlimited, OpenMP's spinning threads starved those of OpenBLAS, and a flat search of
2,000 queries did not finish in two minutes on 32 cores.

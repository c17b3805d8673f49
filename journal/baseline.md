# The baseline against the current version

## The first passing peak hour

Commit `9baade8` is the first that passed the peak hour three times of three: 80,000 QPS on 45M `easy` items, with a p99 within 30 ms
in every window, on twelve whole-catalog servers of 8 cores. That is **833 queries per second per provisioned core**
([the runs](peak-hour.md#three-of-three)). No layout with three replicas has passed.

## The first serving version

The tag `baseline`, commit `98c83771504598f34b33f31bf2f7e0932eee345a`, is an early version that serves
the main job end to end. It already had a first `ivf` index, so this comparison does not show what `ivf`
gains over `exact`. It was timed against commit `4e22c833216351f104279efe79ad2b50dfda42aa`.

## Method

- 4.8M two-tower items of dimension 128, 48 shards x 3 replicas, k = 300. Each commit generates the data,
  builds its own `ivf` version for recall 0.95, and uses its own load generator.
- 10,000 QPS, open loop with bursts, on 6 nodes and 4 routers of one thread each.
- A fresh cluster per run: 15 s of load to warm it, then 15 s that are measured. The cost is the CPU time of
  all nodes, routers, controllers and etcd members per answered query.
- The commits ran in turn, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. It has
  no AVX-512 VNNI, so both used the AVX2 kernels.

Each run called `prepare_lockstep` of `scripts/benchmarks/peer_lockstep.py`, which this command also does,
with the same first measurement as a warm-up:

```sh
scripts/benchmarks/compare_peers.py --directory work --sides lockstep-ivf --runs 2 --ivf-qps 10000 \
  --up-flags '--nodes=6 --routers=4 --node-flag=--threads=1 --router-flag=--threads=1'
```

## Result

| | `baseline` | `4e22c83` |
|---|---|---|
| CPU µs per query, median (range) | 901 (883 to 932) | 360 (360 to 375) |
| QPS per core | 1,110 (1,073 to 1,133) | 2,777 (2,669 to 2,780) |
| Nodes, µs per query | 433 (418 to 451) | 179 (179 to 185) |
| Routers, µs per query | 451 (448 to 464) | 166 (166 to 174) |
| p99, ms | 14.8 (12.0 to 26.9) | 5.4 (5.3 to 5.4) |
| Mean recall of the served answers | 0.958 (0.956 to 0.958) | 0.963 (0.961 to 0.963) |
| First percentile of recall | 0.847 (0.833 to 0.847) | 0.883 (0.877 to 0.883) |
| Worst shard | 0.941 (0.939 to 0.945) | 0.943 (0.942 to 0.949) |
| Failed or wrong answers | 0 | 0 |

The current commit answers **2.5 times** as many queries per core; its worst run against the baseline's best
gives 2.4. In the order of the runs, the costs were 932.1, 900.9 and 882.7 µs, and 360.1, 374.7 and 359.7 µs.
The warm-up periods cost 908 to 954 µs and 357 to 375 µs.

The current commit calibrates to a wider recall margin ([calibration](ivf-format1-calibration.md)): 0.961 against
0.953 on the build's held-out queries. That costs it time, so the ratio at equal recall would be higher.

The 360 µs are not the 229 µs of the peer comparison of release 0.1.0. That one has AVX-512, twice
the rate and half the routers, so its batches are larger. Four routers were used here so that the baseline
would not shed queries: its routers took 4.5 cores.

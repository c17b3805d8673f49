# The documents contradicted each other and the programs (N5)

**Found by** a review of the promises, and by a tester who followed the pipeline.

**Cause.** Limits had been written into single pages after failing runs, while other pages kept the promise.

**Fix.** Where a page made a promise, the program was fixed, and that bug has its own entry: blocked items, repeated epochs, the
lowered limit, the capacity of a rollout, the age of a repeated build and the minimum count of `lost_attribute`. The rest was never
promised, and the text was corrected: exit status 75 of a saved takedown, the retention of an idle version, data directories as
copies, `--force` for a copied upsert, pausing upserts before a catch-up, version names of retried jobs, the content gate's table,
and the hosts of `prometheus.yml`.

**Test.** The examples of `docs/operations/pipeline.md` run as a test. Prose has none.

# A minority of another model's rows was activated

Found by a tester of the log, and by a review of deleted tests. In a split build without probes, one machine's file had 30% of its rows from another model. The version
was published and activated. Release 0.3.0 refused 16 such cases.

**Cause.** When probes were added, the checks of a minority were deleted. Probes are optional, and the remaining median sees only most of a shard.

**Fix.** Without probes, three checks of 0.3.0 are back. The first now also applies to a refresh, apart from the vectors that the log explains.

- Items that moved and kept their similarities to one another come from another model (`validation/model_check.cc`).
- Each shard of a machine's input needs a plausible share of the sample of `prepare`.
- Each vector of a sample without ids must be in some machine's input.

Two things differ from 0.3.0, which refused honest inputs there. If any machine's input has a sampled vector, its id is known, so `publish` compares it with the segment's
row instead of refusing: machines may read exports in which some items changed. A single foreign row then passes, since it is the same file as an edit. And the
`--trust-space` of a machine covers its shards' share of the sample, so `publish` does not need the flag again.

**Cost.** A sample without ids from an older export now needs `--ids`, `--probes` or `--trust-space`, because an edited item looks like a foreign row. With such a sample,
each machine reads its whole input once.

**Tests.** In tests/test_split_builds.py, those with `another_model`, `two_models` or `does_not_verify` in their names, and
`test_whole_catalog_without_any_ids_is_compared_with_its_sample`; `test_refresh_tells_a_minority_of_another_model_from_edited_products`.

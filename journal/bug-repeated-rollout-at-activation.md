# A repeated `rollout` failed at its own activation

**Found by** a tester of recorded histories.

**Symptom.** A `rollout` that was repeated between the activation and the routers' confirmation was busy, or failed for
its `expected_epoch`. That counted as a failed rollout, so `rollback` was refused afterwards.

**Cause.** In that interval the rollout was neither pending, which a repetition joins, nor in the phase `active`. The
epoch check did not ask which version the new epoch had activated.

**Fix.** A rollout of the active version returns the rollout that awaits the confirmation, and accepts an earlier
`expected_epoch`, because it activates nothing.

**Cost.** None.

**Tests.** `RepeatedRolloutJoinsItsUnconfirmedActivation` and
`test_retry_of_a_full_rollout_tolerates_only_upserts_since_its_epoch`.

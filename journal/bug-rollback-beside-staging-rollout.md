# `rollback` after a timed-out `rollout` withdrew a good upsert

**Found by** a tester of the operator's tools.

**Symptom.** With an upsert active, `timeout 3 lockstep rollout v2 || lockstep rollback` withdrew that upsert while v2
was staging, and its deleted item was served again. Likewise, it withdrew a full version while its first upsert staged.

**Cause.** The guard knew only failed rollouts, and only a pending rollout of the same kind made a rollback busy.

**Fix.** A `rollback` without a name is refused while a rollout of the other kind is pending, unless that is staged and
held, which means that its command has succeeded.

**Cost.** Such a rollback needs `--from`, which the refusal prints.

**Not changed.** A tester of the commands showed that `rollback --past-upserts` proceeds beside a staging upsert, against the
manual. A refusal would let frequent upserts block the emergency command, so the manual now states the exception.

**Tests.** `OnlyANamedRollbackWithdrawsAnUpsertWhileAFullVersionStages` and
`OnlyANamedRollbackWithdrawsAFullVersionWhileAnUpsertStages`.

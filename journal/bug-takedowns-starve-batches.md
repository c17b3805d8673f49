# A series of takedowns kept a large batch from being answered

- **Found by:** a tester of the fix that checks slowly encoded responses again.
- **Symptom:** Beside a loop of `blocklist add`, a batch whose encoding took over 1 s timed out on a healthy router.
- **Cause:** Each takedown waited for one encoding, which was then repeated for that takedown, without a limit.
- **Fix:** A router that has held its lease throughout the encoding sends the response, because every takedown waits for
  it. It needs a renewal within the last 2 s, which is less than the 3 s that a takedown waits once a lease is gone.
- **Cost:** A router without a lease still encodes again, so it can fail such a batch.
- **Test:** `EngineTakedownTest.SlowlyEncodedResponsesAreCheckedAgain`, `MemberTest.RegistersAgainAfterARevocationAndLeavesOnDestruction`.

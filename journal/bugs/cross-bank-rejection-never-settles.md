# A cross-bank rejection did not settle

**Found by.** A tester, which is a model.

**Symptom.** Uncovered cross-bank payments were rejected after 5 s on average, and 4 to 12% never, while the payer's account and the correspondent account both took credits.

**Cause.** The record reads both accounts, so it needs turns at two banks at once. Each bank gave its turn independently, and let deltas resume after half
a commit. And a bank queued a record only if its result matched, which the other bank's changing account prevented.

**Fix.** A bank claims a contended record's keys before it compares the result, and holds deltas back until the verdict if another bank has a key of it.
The SDK asks the bank with the lowest ID first, and the others once that holds its keys.

The order and the longer claim alone left 6 of 42 payments unsettled, and with the SDK's handling of mismatches 10: the guess that a mismatch
already held a claim was wrong. With all three changes none is left.

**Cost.** Such a rejection pauses the credits of the first account for about two commits instead of half of one. Until a bank's peers are upgraded, it can still fail to settle.

**Test.** `KeyClaimsTest.rejectionHoldsBackDeltasWhileItWaitsForAnotherArbiter`, `RejectionRecordTest.arbiterEndorsesAContendedRecordAndClaimsOnlyKeysWithDeltas`,
`ContendedRejectionTest.asksTheSecondArbiterOnceTheFirstHoldsItsKeys`.

# A key that was absent for a moment cost a replica an amount for good

**Found by** a tester, which is a model, after the fix of [a stalled stream](secret-for-lost-key-stalls-events.md).

**Symptom.** A warehouse rewrote an offered receipt while the buyer's only peer lacked an earlier encryption key. The offer's price stayed NULL in the buyer's replica after the key was restored.

**Cause.** A stream passes the secrets of a transaction that its member did not endorse if their key is missing, also those that a record carries over.

**Fix.** The stream says when an event has an unrevealed secret. The replica lists that event's records in `wuhollow.incomplete_records`, and reads them from the state again every 10 s.

**Rejected.** Waiting for secrets that a record carries over. A member can put any bytes in a record that only it guards, so it could stall the stream again.

**Cost.** While a listed record cannot be read, one commit in every 10 s is delayed by about a second. The amount is NULL until the next try after the key's return.

**Test.** `ReplicatorTest.recordIsReadAgainOnceAMissingKeyIsBack`.

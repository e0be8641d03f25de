# A rejection that read another member's hot key did not settle

**Found by** a tester (a model), in the fix of [false rejections](false-rejection.md).

**Symptom.** A function read a total that took deltas in every block, and that another member guards. Its successes committed,
but 5 of 8 rejections ended as conflicts after ten attempts. Release 0.2.0 settled all of them.

**Cause.** Only a key's first guard gives a reader a turn among the deltas, and only the creator's peer saw a record.

**Fix.** After a second conflict, the SDK also has the first guards of the keys endorse the record. One that is down, silent or
overloaded is left out. They claim only keys that take deltas or [that the caller guards](rejection-starves-at-own-receipt.md), or any member could delay a rival's receipt with rejected calls.

**Cost.** Such a rejection takes at least three ordered attempts, and pauses the key's deltas as a valid reader does. A record
that also holds bounds names a height, so it matches only at a guard with the same height. Validation is unchanged.

**Tests.** `ContendedRejectionTest`, `RejectionRecordTest.arbiterEndorsesAContendedRecordAndClaimsOnlyKeysWithDeltas`.

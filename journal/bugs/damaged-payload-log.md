# A flipped bit deleted all later payloads

A tester (a model) flipped one bit in an old payload. The orderer deleted the rest of the segment, and ordering never resumed.

**Cause.** Opening cut the last segment at its first bad record.

**Fix.** `DamagePolicy.SKIP` finds the next intact record through the offset file. The one block is fetched again and kept in `repaired/`;
before, such copies were lost at each restart. My first version lost the records after a power loss, which can take the unsynced
offset entries too. It now also follows the bad record's length. Other logs cannot keep a hole, since it may be a torn write that
they must rebuild, so they save a copy. If both the entries and the length are damaged, the rest still looks like a torn tail;
the markers then treat it as an old disk.

**Cost.** A new directory.

**Tests.** `RecoveryTest.damagedPayloadCostsOnlyItsOwnBlock` and `damagedTailIsFetchedAgainAtStart`.

# A contended rejection can outlive a key that it found present (open)

**Found by** a tester (a model). An installed contract rejected if `containsKey` or `findFirstKey` found a lock key. 51 of 125
rejections had a height at which that key was deleted. `getSnapshotKeys` is documented only for facts that cannot become false.
By reading, `grain` is not affected.

**Cause.** A contended rejection records the absences that these look-ups found, but not the presences.

**Not fixed.** Recording the key's version was considered, but not run: a rejection after an account's look-up would conflict with
every payment, which `contendedRejectionDependsOnTheAbsenceThatALookupFound` forbids. A condition on presence alone remains to be
tried, in the result's format, the validator and the audit. `findEntry` records the version, and is safe.

**Test.** `RejectionRecordTest.contendedRejectionDependsOnThePresenceThatALookupFound`, an expected failure.

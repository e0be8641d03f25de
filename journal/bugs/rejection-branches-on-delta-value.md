# A contended rejection that branched on a failed delta's value was false

**Found by** a tester (a model). An installed contract caught a `DeltaRejection`, and rejected if `getCurrentValue()` was below 100.
While other calls added to the key, that rejection was settled at heights where the value was 100 or more. The grain contract only quotes the value.

**Cause.** After one conflict, the record held only the condition that the delta fails, although the function had seen the exact value.

**Fix.** `getCurrentValue()` records an exact read. The new `getValueForMessage()` does not, and the grain contract uses it.
Making every failed delta an exact read would have let a busy account starve "insufficient funds" again.

The tester's script had 2 false rejections of 25 before the fix, and 0 of 52 in three runs after it.

The same mistake, which the tester read, was in `SnapshotKeys.findEntry` and `areWrittenTogether`. A contended record now holds the versions that they saw.

**Cost.** A rejection after one of these three calls needs its turn at a hot key, as one after `get` does. Validation is unchanged.

**Test.** `RejectionRecordTest.contendedRejectionDependsOnTheValueThatAFailedDeltaReturned` and `contendedRejectionDependsOnTheEntryThatALookupReturned`.

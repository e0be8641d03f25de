# A contended rejection was false at its height

**Found by** a tester (a model), in the fix of [false rejections](false-rejection.md).

**Symptom.** A function added to a hot key, and rejected because `getSnapshotKeys()` did not find another key. In 22 and 26 of
60 races with that key's creation, the settled "does not exist" had a height at which the key existed.

**Cause.** After one conflict, a record left out all look-ups, as a valid transaction does. But a transaction relies on a
key's presence, which lasts, and a rejection on its absence, which does not.

**Fix.** The record holds the keys and ranges that look-ups found absent. The version of a present key stays out, since it
would conflict with every payment to an account.

**Cost.** A few bytes in such a record. Validation is unchanged. A contended rejection that a look-up of a present key causes
is still not checked against that key's deletion; use `get` for that.

**Test.** `RejectionRecordTest.contendedRejectionDependsOnTheAbsenceThatALookupFound`.

# A rejection starved at another member's record

**Found by** a tester (a model), as the rest of [an earlier bug](rejection-starves-at-own-receipt.md).

**Symptom.** While a trader loaded out one receipt in every block, a bank's rejected calls on it ended as unsettled conflicts.
Release 0.2.0 settled them.

**Cause.** A member that does not guard a record got no turn at it, for fear that rejected calls could block a rival.

**Fix.** The arbiter gives any member's contended rejection a turn for 5 s after it endorsed a change of the key. A rival that
stops the changes thereby ends its own turns. This also replaces the special case for deltas.

On real processes, 26 of 30 such calls were unsettled before the fix. After it, all settled within three attempts.

**Options that lost**, on paper.
- A turn at any time. An operation waits at one key at a time, so a rival that alternates between two receipts could starve their merge.
- A turn only while an update is in flight. A single writer has none in flight just after a block, when the rejection arrives.

**Cost.** Each such rejection delays the record's next change by one commit. The arbiter remembers up to 8,192 keys. Validation is unchanged.

**Tests.** `RejectionRecordTest.arbiterQueuesARejectionBehindTheUpdateOfAnotherMembersRecord`,
`KeyClaimsTest.rejectionsDoNotExtendTheTurnsThatAChangeGivesThem`.

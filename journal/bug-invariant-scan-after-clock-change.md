# A clock that had run ahead postponed the scan for shortfalls

**Found by** a tester (a model), by reading. The next scan's time was stored by the wall clock, so after a scan with a
clock that was a year ahead, none followed for a year.

**Fix.** The manifest also holds the scan's start, and a clock before that starts a new scan. Earlier manifests stay readable.

**Test.** `ContractIndexesTest.invariantsAreSummedAgainAfterTheClockIsSetBack`.

## Still open

Both have a test in `ContractIndexesTest` that is expected to fail. No fix was built for either.

| Bug | Options considered |
|---|---|
| A shortfall that a record's guards forge shows only after the next scan. | An exact sum needs each changed receipt's old value. Reading it from its block costs one block per transaction on the report thread. A table of all quantities has 40 million entries. |
| After block time has stepped back, a peer that lacks the earlier blocks omits them from the day to which they had run ahead. | Such a peer cannot know their times. A snapshot's manifest would have to carry the highest block time so far. |

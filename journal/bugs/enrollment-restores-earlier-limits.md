# An enrollment restored limits that had been lowered

**Found** by a tester, which is a model, on real processes. `identity enroll --functions` brought back an amount limit of 50,000 after its change to 100, with a peer that was behind. Two concurrent commands lost one change without any fault.

**Cause.** The command read the limits from any peer, merged its options, and replaced all three unconditionally.

**Fix.** `withLimitsChange` submits the enrollment only if the record's version in its result is not above the height of the read, and otherwise reads again. Validators check that version.
A parameter with the expected version would have needed a new identity contract; this works with every peer, and costs nothing without a conflict.

**Test.** `IdentityLimitsTest` commits another change between the read and the write.

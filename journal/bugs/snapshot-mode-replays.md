# `catch_up_mode: snapshot` replayed a short ledger

**Found by.** A model that read the project's own records.

**Symptom.** A ledger of 46 MB was replayed.

**Cause.** Sources count their bytes in whole segments, and 0 bytes ruled a snapshot out.

**Fix.** In this mode, a missing state or a gap of over 128 blocks suffices.

**Cost.** None.

**Test.** `CatchUpPlannerTest.snapshotModeAppliesToALedgerOfOneSegment`.

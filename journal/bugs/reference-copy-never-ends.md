# After a snapshot under load, the copy of references never ended

**Found by.** A model, in the logs of a run on the reference setup.

**Symptom.** After a site's return at peak, three peers installed a snapshot and then stayed in `fetching_references`, idle and with their services stopped, for 18 to 29 s. That ended only when their sources lost power.

**Cause.** The peer copied runs until no other peer of its member had a later one. But a request for a height in memory makes its source flush a run for the next call. With several sources and a steady load, one always had a later run.

**Fix.** Once the ledger is open, the copy ends at its height.

**Cost.** None.

**Test.** `ReferenceRunFuzzTest.copyEndsAtTheLastHeightAlthoughTheSourceKeepsAddingRuns`.

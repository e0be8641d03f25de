# The repair of a reference filter emptied a preloaded run

**Found by** a tester, which is a model, in [an earlier fix](damaged-reference-run-is-deleted.md). After one flipped bit in the filter of a
benchmark's preloaded run, a used reference committed again.

**Causes.** Height 0 has no block, so the repair took its empty replacement for complete before it tried the run's own pages.
The new test then showed a second bug, in any run: reading the holders read ahead into the filter, so damage in the filter's first pages failed every repair.

**Fix.** The repair tries the run's own holders first, and reads no further than they go. A damaged page of holders still loses
the preloaded references, which are in no block.

**Test.** `ReferenceIndexTest.repairOfAFilterKeepsPreloadedHolders`.

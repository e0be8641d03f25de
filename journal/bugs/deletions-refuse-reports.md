# Mass deletions made reports fail at all earlier heights

**Found** by a model, with a test. Deleted keys were held on the heap, so a report was refused beyond 16 MiB of them.

**Fix.** `DeletionIndex` writes a full buffer as a run, and a search returns at most a page of keys. A damaged run restarts the search. Rejected on paper: one window of keys in memory, which two lookups of one report could evict in turn without end.

**Cost.** Disk space for the deleted keys.

**Tests.** `ForgedHistoryTest.deletionsOfOtherKeysDoNotFailAReport`, `manyDeletedKeysExistAtTheirHeightDespiteADamagedRun`. Not run on real processes, where no unchanged program deletes a key.

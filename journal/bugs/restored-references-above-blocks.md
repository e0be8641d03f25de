# After a restore, a reference applied twice

**Found by.** A tester, which is a model.

**Symptom.** An update of a backup failed. The network later continued from that backup, and a deposit committed twice
under one reference.

**Cause.** The update had copied reference index files for blocks that it never copied. At the restored peer such a file
covered the heights of the new blocks, whose own files were deleted as redundant.

**Fix.** `restore`, and `backup` before it adds blocks, delete the index files that reach above the last block.

**Cost.** The restored peer indexes their lower heights again.

**Test.** `BackupVerificationTest.referencesAboveTheLastBlockAreNeitherRestoredNorKept`.

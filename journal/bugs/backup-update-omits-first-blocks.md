# An update did not complete a backup of 0.2.0

**Found by.** A tester, which is a model.

**Symptom.** Step 5 of the upgrade failed for a [backup without its first blocks](audit-passes-backup-without-first-blocks.md),
although the peer had them online again.

**Cause.** `backup` verified the copy from block 1 before it copied anything, and could only append.

**Fix.** It first adds the peer's segments below the backup's first block, from the latest down. Each appears atomically, and only if it
links to the next, so an interruption or a peer of another chain leaves no gap and no foreign block.

**Cost.** None.

**Test.** `BackupVerificationTest.updateAddsTheFirstBlocksOnceTheyAreOnline`.

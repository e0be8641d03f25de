# An incomplete backup reported success

**Found by.** A tester, which is a model.

**Symptom.** `backup` exited with 0 without the offline blocks, or with a damaged initial state.

**Cause.** A new backup began at the first segment found, and the initial state was copied once, unverified.

**Fix.** Each run verifies the backup's blocks as one chain from the genesis, its snapshot and its initial
state. New blocks must extend that chain. The marker records the last height.

**Cost.** An update reads the whole backup once.

**Test.** `BackupVerificationTest.newBackupNeedsTheOfflineBlocks` and
`damagedInitialStateIsRefusedAtThePeerAndReplacedInTheBackup`.

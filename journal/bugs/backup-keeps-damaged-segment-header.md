# `backup` kept a damaged file header of a sealed segment

**Found by** a tester (a model), on real processes, with one flipped bit in a backup of more than 64 MiB. `backup` and `restore`
succeeded, but the audit of the backup kept failing with "is not a log segment of version 1". No data was lost.

**Cause.** The verification reads with `LogReader`, which skips file headers. Only a peer's scrub checked them.

**Fix.** Once all blocks are verified, `BackupLog` rewrites each sealed segment whose header is damaged. `backup` thus repairs the backup,
and `restore` its copy.

**Test.** `BackupVerificationTest.updateRepairsTheFileHeaderOfASealedSegment` failed before. The tester's script passes.

**Cost.** A read of 8 bytes for each segment.

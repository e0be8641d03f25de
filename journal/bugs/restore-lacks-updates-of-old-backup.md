# `restore` refused an old backup of a member that joined later, and blamed its approval

**Found by** a tester (a model), on real processes: a backup of 0.1.0 or 0.2.0, and a new machine with only `keys/` and `node.yaml`.
The error said that the intact `genesis.approval` held no signature of the member.

**Cause.** Those backups have no `updates.bin`, so no known configuration listed the admin key that signed the approval.
A member whose keys were replaced can have such an approval too.

**Fix.** The backup's blocks hold every update, so `restore` verifies them and writes the file. Where a valid approval
still has an unknown key, as at a node that lost `updates.bin`, the error names that file.

**Tests.** `BackupVerificationTest.restoreTakesMissingUpdatesFromTheBlocks` and `NodeContextTest.approvalByAKeyOfAMissingUpdateNamesTheUpdatesFile`
failed before. The tester's script passes with a backup of 0.2.0, and the restored peer becomes ready.

**Cost.** One more read of the blocks if neither side has the file, which includes a network without any update.

# A key backup succeeds that cannot be restored

Found by a tester, which is a model. `backup-keys` accepted the member's own directory, and one with another member's keys, which `restore-keys` then refused.
One empty file kept all intact keys from being restored. A restore that left a listed key missing said so only for local peers.

**Fix.** The backup makes the restore's check of the owner first. The restore skips and names damaged files, and names the keys that the member's directory still lacks.

**Test.** `MemberFilesTest.restoreTakesTheIntactKeysOfABackupAndNamesTheMissingOnes`, `keyBackupRefusesTheMembersOwnDirectory`, and `EncryptionKeyTest`.

# A backup, the keys and the settings did not restore a peer

**Found by.** A tester, which is a model.

**Symptom.** `restore` said that `genesis.bin` does not exist.

**Cause.** It expected the genesis at the peer, and no backup held the organization's approval or
`updates.bin`.

**Fix.** A backup holds all three, and a restore supplies the missing ones.

**Cost.** None.

**Test.** `BackupVerificationTest.backupKeysAndSettingsSufficeForARestore`.

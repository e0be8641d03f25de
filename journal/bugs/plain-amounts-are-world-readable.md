# Files with plain amounts follow the umask

Found by testers, which are models. Under umask 022, every local user could read the balances in a peer's directory, its backup and an export. An export also replaced a file of mode 0600 by one of 0644,
and `member renew` as root took `tls.pem` from the group through which the node read it.

**Fix.** `FileModes` holds the rules. `data/` of a node and of a backup becomes 0700 if it is open to all, which also covers the directories of earlier releases. Exports, proofs and the audit's checkpoint
are created with 0600. A replaced file keeps its owner, group and mode.

**Cost.** Another user that reads new exports, or audits a peer, needs a group's access.

**Test.** `CommandOutcomeTest.filesWithPlainAmountsArePrivate`, and `FileModesTest`.

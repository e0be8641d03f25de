# A readmitted member's peer never became ready

Found by a tester (a model). After a removal and a second admission of the same bundle, every command
succeeded, but the peer stayed `recovering`.

**Cause.** Only a pending node got its `node_id`; an existing directory was matched by name and key.

**Fix.** An existing node gets its new ID too. Its data holds votes or markers of the old ID, so the command
first asks the operator to move that away.

**Test.** `MemberFilesTest.readmittedNodeGetsItsNewIdOnceItsOldDataIsGone`.

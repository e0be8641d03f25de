# The activation of confidential amounts freezes cash at a suspended bank

Found by a tester, which is a model. A suspended bank had registered no encryption key, as the guide allowed. After the last step, other members' accounts, loans and offers there were rejected.

**Cause.** The upgrade exempted suspended members from the keys, but every amount needs a key of each reader.

**Fix.** That step is refused while a member with peers has no key. The members can give its records up with `--leave-behind`, so that it cannot block the upgrade.
For a network that is already in this state, `doctor` names the member and the way out: it, or its successor, registers a key.

**Not done.** Encrypting without the suspended bank as a reader. It guards those accounts, and could not check a debit. A bank that refuses a key could equally stop its peers.

**Test.** `ReleaseUpgradeTest.suspendedMemberWithoutAKeyBlocksConfidentialAmountsUnlessItIsLeftBehind`.

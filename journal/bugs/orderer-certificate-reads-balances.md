# An orderer's certificate reads its member's balances

Found by a tester, which is a model. With only the files of a bank's orderer, `report` and `state` printed confidential balances.

**Cause.** `AccessPolicy` admitted every node to every method, and left the rest to the handlers. Two of them refused orderers, and `InspectionService` checked only the organization.

**Fix.** `MethodPermissions` lists the kinds of caller for each method, and denies an unlisted method. The handlers of reports, state, secrets, indexes and JARs no longer decide.
The table also closes sessions to orderers, which see signed proposals and could have had them executed again. No leak by that path was shown.

**Test.** `PeerAccessTest` calls every method as eleven kinds of caller. It replaces three cases of `BalanceIndexTest`, which checked the handler's own rule.

# Reports hid the public balances from before confidentiality

**Found by** a tester, which is a model. An upgraded peer under rules version 3 gave `null` for another member's balance in `accounts`, although `get_account` showed it. So did any peer for such a height later.

**Cause.** A peer serves the reports of its own release for every version of grain. Those ask the secret reader for a balance, which answered only for accounts that the member guards.

**Fix.** At a height whose rules have no secrets, no payment exists, so the account's public integer is its balance. `PublicBalanceReader` returns that.

**Test.** `ReportHeightTest.anotherMembersBalanceIsPublicAtTheHeightsBeforeSecrets`.

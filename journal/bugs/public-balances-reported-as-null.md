# Reports hid the public balances from before confidentiality

**Found by** a tester, which is a model. An upgraded peer under rules version 3 gave `null` for another member's balance in `accounts`, although `get_account` showed it. So did any peer for such a height later.

**Cause.** A peer serves the reports of its own release for every version of grain. Those ask the secret reader for a balance, which answered only for accounts that the member guards.

**Fix.** At a height whose rules have no secrets, no payment exists, so the account's public integer is its balance. `PublicBalanceReader` returns that.

**Test.** `ReportHeightTest.anotherMembersBalanceIsPublicAtTheHeightsBeforeSecrets`.

**That missed a stage**, as another tester (a model) found. An upgrade from 0.3.0 activates the rules first, and grain's version with payments two updates later. In between, the balances were `null` again.
The reader now follows the contract: a version of a bundled contract that lacks its guard rule for debits has no payments. That also covers a JAR from the source of 0.3.0.
`ReportHeightTest.balanceStaysPublicUntilTheContractsVersionWithPayments` shows it.

For the same reason, `pending_actions` offered `decide_dispute` for a tender under grain 3, which lacks that function. Every row now needs its function at the report's height
(`VersionThreeLoansTest.tenderWaitsForVotesOnlyOnceTheContractTakesThem`, `ReportHeightTest.reportSeesTheFunctionsOfItsHeight`).

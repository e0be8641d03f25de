# Colluding guards could take a pledged title

**Found** by the project's own [review of consent](../grain-consent.md).

**Cause.** The bank replaced the holder as guard of every title that it controlled, although only `enforce_loan` needs that.

**Fix.** In grain version 3 the holder stays a guard of a presented title, and of a pledge without a loan. Each way out of those
needed its endorsement already. Earlier records stay valid with the bank alone. The cost is one more stored guard.

**Tests.** `CollusionTest`.

## What remains

The argument about collateral below is wrong: it assumes that a guard is one fixed member. See [overridable guards](../overridable-guards-and-loans.md).

**A loan's collateral.** Tried: the borrower as its guard. The theft failed, but so did seven tests, most of them because enforcement then
needs the borrower. No other set of guards helps. Validators run no contract, so they see the same write with the same endorsers in
a theft and in an enforcement, and a set without the borrower can do both. A guard that lapses at the maturity would only delay the theft:
the bank blocks the repayment until then, and a validator cannot judge a tender. The audit names the theft, and a larger policy needs more colluders.

**An offered receipt** was [fixed later](rewritten-offer-settles.md), by the requirement that this attempt had rejected.

**A second review** (a model; on paper) tried two more designs.
- The borrower stays a guard, and enforcement issues the bank a new receipt. The same colluders can forge that issue, and as its issuer the
  warehouse freezes the old receipt. The test would pass, and the borrower would lose as much.
- Each offer writes a write-once copy of the goods. The colluders then rewrite the receipt after the buyer has read it and before the offer.
  A copy from the issue on fails too, since they can forge a receipt of an earlier version, which has none.

**A third review** (a model; on paper) confirmed the argument for collateral. A validator can tell a theft from an enforcement only by the
endorsers, block time and the state. An enforcement must succeed without the borrower, so the endorsers are equal. A guard that lapses at the maturity
would pass the test, but the colluders then wait for it: a bank blocks the repayment by not endorsing, and validators would have to judge
tenders, their queue and the grace period, which is running the contract. So a theft before the maturity could be prevented by a new kind of guard, and the loss could not.

**An unconfirmed credit of version 1.** The terms, the only record that the applicant guards besides its balance, are byte for byte
the same before and after a payment (`VersionOneRecordsTest.termsOfAPaidAndAnUnpaidCreditAreEqual`). Bank, beneficiary and a warehouse can
write all the rest. A rule that debits the applicant of an unpaid credit therefore debits that of a paid one again. Only old blocks
tell them apart, and an endorser need not hold those. The bank that pays keeps the title.

**A fourth review** (a model; on paper) added expected-to-fail tests to `CollusionTest` for the two cases that remain.

- *Receipts without grain.* A settlement could require the receipt's lot and a sufficient stock, but the same warehouse guards both. And it needs no colluder: `issue_receipt` with a false weight
  gives, byte for byte, the ledger of a true one. No rule can tell them apart. Reports show a `site_shortfall` as far as the warehouse's own records admit one.
- *A blocked repayment.* A call that the bank does not endorse leaves no trace, and only the two parties can read the balance. A borrower that was blocked and one that only claims so therefore
  produce the same blocks, as far as any third member can read them. A dispute that never expires would protect the first, and let the second keep the loan for good. Someone must judge, and the arbiter or a majority does.
- *The unconfirmed credit* again: the applicant's peer endorses the debit, and could look for an earlier payment in its history. But endorsers must compute equal results from the state, a peer can
  start from a snapshot, and the colluders could have paid under a forged call that names no credit. Only the applicant's books settle it, and its confirmation says exactly that.

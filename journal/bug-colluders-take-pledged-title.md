# Colluding guards could take a pledged title

**Found** by the project's own [review of consent](grain-consent.md).

**Cause.** The bank replaced the holder as guard of every title that it controlled, although only `enforce_loan` needs that.

**Fix.** In grain version 3 the holder stays a guard of a presented title, and of a pledge without a loan. Each way out of those
needed its endorsement already. Earlier records stay valid with the bank alone. The cost is one more stored guard.

**Tests.** `CollusionTest`.

## What remains

**A loan's collateral.** Tried: the borrower as its guard. The theft failed, but so did seven tests, most of them because enforcement then
needs the borrower. No other set of guards helps. Validators run no contract, so they see the same write with the same endorsers in
a theft and in an enforcement, and a set without the borrower can do both. A guard that lapses at the maturity would only delay the theft:
the bank blocks the repayment until then, and a validator cannot judge a tender. The audit names the theft, and a larger policy needs more colluders.

**An offered receipt.** After the rewrite, the state equals that of an honest offer of the smaller receipt, and the buyer has signed the same
bytes, so the contract must settle both or neither. Tried: neither, by requiring `quantity`. The test passed, but nine others failed, as would
every program that omits the argument, and grade, commodity, unit and site could still be rewritten. A fix must require all five.
On paper: the buyer as a guard could lock the receipt for good. A copy of the goods that the buyer guards is avoided by forging an
offer of an earlier version, which has none. A buyer that states the goods is safe.

**A second review** (a model; on paper) tried two more designs.
- The borrower stays a guard, and enforcement issues the bank a new receipt. The same colluders can forge that issue, and as its issuer the
  warehouse freezes the old receipt. The test would pass, and the borrower would lose as much.
- Each offer writes a write-once copy of the goods. The colluders then rewrite the receipt after the buyer has read it and before the offer.
  A copy from the issue on fails too, since they can forge a receipt of an earlier version, which has none.

**An unconfirmed credit of version 1.** The terms, the only record that the applicant guards besides its balance, are byte for byte
the same before and after a payment (`VersionOneRecordsTest.termsOfAPaidAndAnUnpaidCreditAreEqual`). Bank, beneficiary and a warehouse can
write all the rest. A rule that debits the applicant of an unpaid credit therefore debits that of a paid one again. Only old blocks
tell them apart, and an endorser need not hold those. The bank that pays keeps the title.

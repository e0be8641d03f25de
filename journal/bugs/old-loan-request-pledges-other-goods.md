# A loan request of 0.2.0 could pledge other goods

**Found** by a tester (a model), by reading. A borrower, its warehouse and a third member could rewrite a receipt's grade after the bank had
read it, and `open_loan` paid out. So did `approve_collateral_change` accept it for a pending amendment. The rewrite was shown only in the contract's harness.

**Cause.** Contract version 2 recorded only the quantity, and version 3 skipped the comparison if the goods were absent.

**Fix.** No receipt is pledged without recorded goods. The rejection tells the borrower to request again. Open loans, and old amendments that only release receipts, continue.

**Rejected:** completing the request under its name. The borrower could record the rewritten goods between the bank's read and its opening.
A request of version 1 is still confirmed under its name, as 0.2.0 documented. It cannot be opened before that, and shows fixed goods afterwards, so the bank must read it then.

On a real cluster that was upgraded from 0.2.0, the old request was rejected and withdrawn, a new one opened, and the audit passed.

**Cost.** Pending requests must be repeated after the upgrade.

**Tests.** `CollusionTest`: `requestOfVersionTwoPledgesNoRewrittenGoods` and `amendmentOfVersionTwoCanOnlyReleaseReceipts`.
`loanOfAnEarlierVersionKeepsItsReceiptInAnAmendment` relied on the bug for its setup. It now converts the terms after the opening, and has the same checks.

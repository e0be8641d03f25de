# `successors` had no rows for a receipt that the opening balances split

**Found by** a tester (a model).

**Cause.** The report reads the keys that the ending transaction wrote. A value of the initial state has no transaction,
and the empty list was taken for an answer.

**Fix.** It then searches the warehouse's receipts, or the shipments, in pages.

**Cost.** That search reads every such record.

**Test.** `EarlierHistoryTest.receiptThatEndedInTheInitialStateHasItsSuccessors`.

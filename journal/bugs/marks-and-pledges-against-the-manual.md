# Three small departures from the grain manual

**Found by** a tester, which is a model. Grain version 5 fixes them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An offer survived `request_correction` and `cancel_correction`. | `Receipt.withCorrection` copied it. | It drops the offer, like every other change. | `CorrectionOperationsTest.changeOfTheMarkRemovesTheOffer` |
| `ship_lot` of a marked receipt committed. | Only a write of the receipt checked the mark. | The request checks it too. | `CorrectionOperationsTest.shipmentOfAMarkedReceiptCannotBeRequested` |
| A majority's release restored a plain pledge to a bank that had left, which nobody could end. | The earlier holding was restored unchecked. | The receipt becomes live. The audit accepts both results for such a bank. | `LoanDisputeTest.releaseRestoresNoPledgeToABankThatHasLeft` |

**Cost.** A seller repeats its offer after a change of the mark. An existing test of `despite_correction` therefore makes its offer after the request.

**Pledges that version 4 restored** kept their overridable guards, but only the bank could call `release_pledge`. The holder's member now can, once the bank has left, with a majority's endorsements in the bank's place.
That gives a majority nothing that its release did not. Any other plain pledge has plain guards and stays frozen. `LoanDisputeTest.holderEndsARestoredPledgeOnlyAfterItsBankHasLeft` shows it.

**Open.** Credits can raise a balance above 64 bits (`PaymentsTest.depositThatOverflowsTheBalanceIsRejected`). The balance, every report and the audit stay exact. These designs were worked out on paper:

| Design | Why not |
|---|---|
| Each credit checks the balance | It must read every other credit, so concurrent payments to an account conflict. A payer could also probe the payee's secret balance. |
| Only the bank's peer checks a deposit, without a read | Concurrent deposits and payments still overflow. And a rejection must not show which check failed, so every rejected deposit would read the account, and conflict with its payments. |
| A secret total for each bank and currency | Exact, since payments conserve it. But all deposits and withdrawals of a bank would conflict. |
| That total in shards, by transaction ID | A withdrawal cannot know which shard to lower, so the shards count gross deposits, and a currency with small units would reach the limit in ordinary use. |

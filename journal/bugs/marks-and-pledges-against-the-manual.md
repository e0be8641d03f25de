# Three small departures from the grain manual

**Found by** a tester, which is a model. Grain version 5 fixes them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An offer survived `request_correction` and `cancel_correction`. | `Receipt.withCorrection` copied it. | It drops the offer, like every other change. | `CorrectionOperationsTest.changeOfTheMarkRemovesTheOffer` |
| `ship_lot` of a marked receipt committed. | Only a write of the receipt checked the mark. | The request checks it too. | `CorrectionOperationsTest.shipmentOfAMarkedReceiptCannotBeRequested` |
| A majority's release restored a plain pledge to a bank that had left, which nobody could end. | The earlier holding was restored unchecked. | The receipt becomes live. The audit accepts both results for such a bank. | `LoanDisputeTest.releaseRestoresNoPledgeToABankThatHasLeft` |

**Cost.** A seller repeats its offer after a change of the mark. An existing test of `despite_correction` therefore makes its offer after the request.

**Open.** Deposits can raise a balance above 64 bits (`PaymentsTest.depositThatOverflowsTheBalanceIsRejected`). A check would make each credit depend on the balance, so concurrent payments to an account would conflict.

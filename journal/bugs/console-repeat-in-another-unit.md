# A repeated load-out in another unit counted as a new one

**Found by** a model that read the manual. In a browser test, `5,600` was not recognized as a repeat of an unsettled `100 bu`.

**Cause.** The console compared text, and knows neither the receipt's commodity nor its unit.

**Fix.** Two quantities are equal if their previews add the same amounts to the same balances, so the arithmetic stays in the contract.
By reading, every other function with a weight uses up a ticket, serial or name, or sets a value.

**Impossible to fix: another browser profile or gateway address.** An unsettled submission may exist only in its browser's storage,
which no other profile or origin can read. Everything else then looks the same whether the user is repeating it or making a second, equal
deposit. A key derived from the values would merge the two cases, and report a deposit as committed that was dropped. Several gateways
behind one address share the guard. Once the first operation has committed, the ledger does know it, so the review of a payment, deposit, withdrawal or
repayment names an equal posting of the last 24 hours. That is a warning, and misses an operation that is still in flight.

**Cost.** One page of a statement for each such review.

**Test.** `console-answers.test.ts`: "an unsettled load-out is recognized in another unit". `staff/pages.test.ts` has the warning, and `console-failover.test.ts` the several gateways.

# A repeated load-out in another unit counted as a new one

**Found by** a model that read the manual. In a browser test, `5,600` was not recognized as a repeat of an unsettled `100 bu`.

**Cause.** The console compared text, and knows neither the receipt's commodity nor its unit.

**Fix.** Two quantities are equal if their previews add the same amounts to the same balances, so the arithmetic stays in the contract.
By reading, every other function with a weight uses up a ticket, serial or name, or sets a value.

**Another browser profile or gateway address.** An unsettled submission is in its browser's storage, which no other profile or origin can read. There are three cases.

| The first submission | What protects |
|---|---|
| Has committed | The review of a payment, deposit, withdrawal or repayment names an equal posting of the last 24 hours. An open review repeats that check. |
| Has reached no gateway | Nothing else can know of it. But only its browser can still send it, and that now looks for a new, equal posting before each automatic repeat, and then leaves the decision to the user. The same holds for the next shift in one browser. |
| Is in flight | Its gateway remembers the digest of its preview, and says so in an equal preview. |

**Open.** A submission that is in flight at another gateway, or with its values in another notation, is not recognized. A key derived from the values and the account's last posting would cover it.
But that merges two equal deposits that are meant, and a user whose answer is lost is then told that a dropped deposit has committed. Ordering a marker before each payment
would let earlier transactions overtake it in most cases only, and double the payments' transactions.

**Cost.** One page of a statement for each such review, its refreshes and each automatic repeat. While the statement is unavailable, the console repeats only on request.

**Test.** `console-answers.test.ts`: "an unsettled load-out is recognized in another unit". `staff/pages.test.ts` has the warnings and the open case, `staff/identities.test.ts` the next shift, and `console-failover.test.ts` the several gateways.

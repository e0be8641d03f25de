# A buyer paid for other goods than were offered

**Found** by the project's own [review of consent](../grain-consent.md). A seller, its warehouse and a third member rewrote an offered receipt,
and `settle_trade` paid the full price for it.

**Cause.** Each argument for the goods defaulted to the receipt's current value, which the buyer does not guard.

**Fix.** `settle_trade` requires `quantity`, `unit`, `commodity`, `grade` and `site`. The console already passed them.

The same mistake was in `open_loan`, `approve_collateral_change` and `accept_shipment`, which compared only the quantity with the request.
A loan's terms, which the bank guards, now record and show the goods, and all three compare them. A request that an earlier release stored has none,
and is [refused](old-loan-request-pledges-other-goods.md).

**Rejected** on paper, since each would have kept the arguments optional:
- The buyer's peer checks the receipt's history. That costs block reads for each settlement, and a deletion ends the chain of versions.
- The buyer's peer remembers rewrites. It sees them only after a delay, and not at all in a snapshot.
- The offer writes a copy that the buyer guards. That is a permanent key for each offer, and no offer while the buyer is down. It does not
  protect a buyer that read the receipt before the offer.

Only the buyer knows what it read, so no default is safe.

**Cost.** Programs that omit the arguments are rejected. A settlement of the benchmark is about 20 bytes larger; its throughput was not measured.

**Tests.** `CollusionTest`: `receiptThatWasReducedAfterItsOfferDoesNotSettle`, `rewrittenGoodsSettleWithNoSubsetOfTheOfferedOnes`,
`goodsThatWereRewrittenAfterARequestAreNotAccepted`.

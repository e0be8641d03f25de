# `pending_actions` listed steps that were rejected

**Found by** a tester, which is a model. After a receipt's transfer, its former holder kept `approve_correction`, and the shipper `accept_shipment`.

**Cause.** The report read the request, but not its receipt.

**Fix.** The report runs the check of the receipt that each function runs. The index is unchanged, so no peer rebuilds its history.
A loan request is still listed after its receipts have changed, until it lapses or the bank declines it.

**Cost.** One more read for each such request.

**Test.** `PendingActionsTest`: `requestsLapseWhenTheirReceiptChanges`, `shipmentRequestIsNotListedWhileItsReceiptIsMarked`.

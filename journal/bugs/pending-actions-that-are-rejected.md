# `pending_actions` listed steps that were rejected

**Found by** a tester, which is a model. After a receipt's transfer, its former holder kept `approve_correction`, and the shipper `accept_shipment`.

**Cause.** The report read the request, but not its receipt.

**Fix.** The report runs the check of the receipt that each function runs. The index is unchanged, so no peer rebuilds its history.
A second pass went through all kinds. The report now also omits a loan request or an amendment whose receipts cannot be pledged, a correction whose `new_serial` exists, a request
whose name the bank has opened for another party, an enforcement whose receipts are all frozen, and every step that needs a former member's endorsement.
It lists the enforcement of a loan to the bank's own customer, and names the bank as the `counterparty` of a borrower's own dispute.

That pass had a bug, which a tester (a model) found: the index lists a loan with a pending amendment only under that, so omitting the amendment hid the enforcement.
The report now gives the overdue loan's row in its place, and reads that range for `overdue_loan` too (`amendmentThatCannotBeApprovedHidesNoEnforcement`).

**Cost.** One more read for each receipt of such a request.

**Test.** `PendingActionsTest`: `requestsLapseWhenTheirReceiptChanges`, `shipmentRequestIsNotListedWhileItsReceiptIsMarked`, `stepIsNotListedAfterAMemberThatMustEndorseItHasLeft` and the four tests after it; `OwnCustomerLoanTest`.

The counts had [bugs of their own](pending-counts-too-low.md).

# A member's departure froze grain that it did not guard

**Found by** a tester (a model). A shipment to a warehouse that had left was accepted, and then nobody could deliver or
cancel it. A search for the same mistake found that one frozen receipt blocked the repayment and the enforcement of
its loan, and so froze the collateral at other warehouses.

**Cause.** Each of these steps had exactly one way forward, which needed the former member.

**Fix.** In grain version 3, `accept_shipment` refuses such a destination, and the holder of a bill of lading that is
already live names another with `divert_shipment`. Cancelling the bill was rejected, since the grain has left the
origin. The end of a loan skips frozen receipts. A presented title whose applicant has left could already be reclaimed.

**Cost.** A new function. The shipper does not consent to the new destination, which is why it works only when the old
one cannot take the delivery.

**Test.** `FormerMemberTest`.

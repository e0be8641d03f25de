# The event filter `customer` missed steps of loans and credits

**Found by** reading. A customer's stream lacked its loan's dispute, the votes on it and its enforcement, and its credit's refusal and closing.
An applicant's also lacked each presentation.

**Cause.** The filter matches the customers that changed records name. Only the terms name them, and these steps leave the terms unchanged.
The event `customer`, which covered a transfer, could name only a customer of the caller.

**Fix.** The event's payload is `"MEMBER/CUSTOMER"`, and each such step emits it. Copying the customer into the status records was not chosen:
the bank alone guards those, and five record formats would have changed.

**Cost.** An event of about 30 bytes for each customer, and none for a member's own loan or credit.

**Test.** `CustomerTest`'s tests of emitted customers, and `EventFeedTest.customerFilterSelectsAPresentationForTheApplicant`.

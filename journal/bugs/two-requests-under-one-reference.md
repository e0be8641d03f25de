# Two operations waited for approval under one reference

**Found** by a tester, which is a model, on real processes. A clerk corrected a payment from 20,000 to 2,000 and repeated it. The manager approved the outdated request, and a decline would have ended both.

**Cause.** A request's ID covers its arguments, and nothing led from a reference to its request.

**Fix.** From rules version 5, a request also writes its ID under a keyed hash of its reference. Another operation gets `REFERENCE_REUSED` while that request is pending, and of two concurrent ones the second conflicts on that key.
Ending the first request instead was rejected, since its approval could be in flight. Searching the queue would decrypt every pending request for each new one.

**First attempt.** It kept only the last ID, under the newest key. A second tester got two pending requests after a key rotation, after the activation, and after a colleague's equal request became void.
The key now lists all pending IDs, and is looked up under each of the member's keys. Requests from before the activation are found at the head of the queue, up to the first listed one, so a client's clock
that was ahead of another's can hide one from the last minutes before the activation.

A repeat with a newer preview and another amount also left both requests pending. It now takes the place of the earlier one in that list.

**Cost.** One more key for each request. For 72 hours after the activation, each new request decrypts those from before it.

**Test.** `LimitCheckTest`, `IdentityLimitsTest`.

# Two operations waited for approval under one reference

**Found** by a tester, which is a model, on real processes. A clerk corrected a payment from 20,000 to 2,000 and repeated it. The manager approved the outdated request, and a decline would have ended both.

**Cause.** A request's ID covers its arguments, and nothing led from a reference to its request.

**Fix.** From rules version 5, a request also writes its ID under a keyed hash of its reference. Another operation gets `REFERENCE_REUSED` while that request is pending, and of two concurrent ones the second conflicts on that key.
Ending the first request instead was rejected, since its approval could be in flight. Searching the queue would decrypt every pending request for each new one.

**Cost.** One more key for each request. A request from before the member's last key rotation, or before the activation, is not found.

**Test.** `LimitCheckTest`, `IdentityLimitsTest`.

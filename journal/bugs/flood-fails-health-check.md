# A flood without a token made `/healthz` answer 503

**Found by** a tester (a model), by reading. A supervisor would then restart a working gateway.

**Cause.** Health checks reserved request memory, from the same share as all other public requests.

**Fix.** A response that exists at admission reserves nothing. Like a refusal, it is bounded by the write backlog and the limit of unsent
bytes. That covers liveness, readiness and the console's files. A flood that holds all connections still delays a health check.

**Cost.** None.

**Test.** `ConnectionLimitsTest.readyResponseNeedsNoRequestMemory`.

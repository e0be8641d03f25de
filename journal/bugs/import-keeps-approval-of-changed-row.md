# An import leaves the request of a corrected row pending

Found by a tester, which is a model. A clerk imported 20,000, corrected the row to 2,000 and imported again. Two requests then waited under one reference, and the manager approved the first.

**Cause.** The comparison looked only for a settled reference.

**Fix.** It also reads the pending requests. A row whose reference waits with other values is an error, so nothing is imported. `approval list` shows the reference.

**Test.** `IdentityLimitsTest.importPayments`.

# The access log lacked the commits of a killed gateway

**Found** by a tester, which is a model, on real processes. Ordering stalled, the gateway was killed, and its 10 deposits then committed without a line.

**Cause.** A line was written only with the response, up to 300 s after the submission.

**Fix.** Each transaction also gets a line when it is sent for ordering, with its key and ID. A line at the request's arrival would lack a generated key, and so any link to the ledger.

**Cost.** Twice the lines for transactions. The transaction that stores an approval request still has only its response's line.

**Test.** `RevocationTest`.

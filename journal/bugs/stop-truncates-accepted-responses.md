# A stopping gateway truncates accepted responses

Found by a tester, which is a model. On SIGTERM, slow readers got 65 of a batch's 1,000 lines, although all its deposits committed. During `--drain-delay-s`, event streams also ended at once.

**Cause.** The drain waited for the requests' memory, which is released when the last write is queued. Streams ended with the readiness, not with the service.

**Fix.** It also waits for unsent bytes, within the same 20 s. Streams end after the delay.

**Test.** `HttpServerTest.stopSendsTheWholeResponseToASlowReader`. The streams during the delay have no test of their own.

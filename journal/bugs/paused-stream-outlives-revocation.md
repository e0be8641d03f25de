# A paused event stream outlived its token

Found by a tester (a model). An HTTP/2 consumer closed its flow-control window. Its token was revoked, and a
transaction committed 4 s later. When the consumer continued, it received that transaction.

**Cause.** The route checked access, waited until the consumer had read a checkpoint, and then copied events for
2 s. The consumer could extend that wait to the idle timeout of 30 s.

**Fix.** The route checks access after the wait as well.

**Cost.** One more check, usually cached, per stream every 2 s.

**Test.** `PausedStreamRevocationTest`.

# Replacing an orderer logged an error at the others

**Found by.** A tester, which is a model.

**Cause.** The removed orderer's stream was still open. `AuthenticationInterceptor` ended it at its next message by throwing, which gRPC logs
with a stack trace. The caller got `UNKNOWN` instead of the cause.

**Fix.** The interceptor closes the call with `UNAUTHENTICATED`, under a lock that it shares with the sending thread.

Under `raft`, an update also logged a failed JMX registration: the next epoch's server starts while the last one closes, under the same
name. Nothing reads those beans, so that logger is off. Another name would change the directory of the log. Both errors were reproduced on real processes.

**Cost.** An uncontended lock for each response message.

**Tests.** `TransportTest.requestOfARevokedCallerEndsItsCallWithTheCause` and `LoggingConfiguratorTest`.

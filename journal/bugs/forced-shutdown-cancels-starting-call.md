# A peer exits when it closes a channel with a starting call

Found by a tester, which is a model: after a pause on a busy host, a peer exited with "call was cancelled".

**Cause.** gRPC's `shutdownNow` cancels each call that waited for the name resolution, without regard to the thread that is still starting it. That thread's `start`,
`sendMessage` or `halfClose` then throws `IllegalStateException`. If the step was queued instead, the exception ends the queue, and the call never gets a status.
`PeerConnections` closes its channels right after it has enough answers, and a dozen other places force a shutdown too.

**Fix.** In `NodeChannel`, for all of them: the forced shutdown waits until every created call has started, and a later message on a stream that it cancelled is dropped.
Catching the exception in `PeerConnections` would have left the other places, and the call that never ends.

**Test.** `TransportTest.forcedShutdownAtAnyStepOfAStartEndsTheCallWithAStatus`. A first, deterministic version assumed that gRPC queues a task for an unstarted call. It does not.

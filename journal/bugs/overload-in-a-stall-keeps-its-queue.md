# Overload that began in a stall kept its queue

**Found by.** A tester, which is a model.

**Symptom.** An orderer paused for 4 s as 1,750 tx/s met a link for 650. The mean latency rose to 33 s, and refusals took 11 s.

**Cause.** The stall raised the base delay, and the queue that this admitted never let it fall. A client that lacked CPU saw such stalls in its own event loop.

**Fix.** A stall adds at most 3 s, and refusals soon after it take that back. The time by which a timer of the event loop is overdue is no stall. [One rule](../delay-is-not-overload.md#one-rule) has the figures.

**Cost.** A timer every 200 ms for each limit that has operations in flight.

**Test.** `SharedDelayTest.boundsTheQueueOfAnOverloadThatBeginsWithAStall`; `StallDetectorTest`.

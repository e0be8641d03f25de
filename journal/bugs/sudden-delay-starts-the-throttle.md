# A sudden delay to the peers starts the throttle

**Found by** a developer, which is a model, in `PeakScenario`. **Fixed up to about 2 s, and open above.**

**Symptom.** Blocks suddenly reach most peers 1.5 s late. The orderers refused bundles for some seconds, although no queue existed.

**Cause.** A peer reports only its committed height, and the throttle took any lag for a queue until it had stayed the same at half the rate.

**A wrong argument.** We had held that waiting out a delay lets every overload queue for as long. But overloaded peers keep committing, and delayed ones stand still, under a load that they have just carried.

**Fix.** `CommitStall` takes up to 1.2 s of the lag that arises in that way for no queue, until the throttle starts. In `PeakScenario`, for 8 s at two phases of the reports:

| Event | The throttle starts after, before | Now | Refused bundles, before | Now |
|---|---|---|---|---|
| A delay of 1, 1.5 or 1.8 s | 1.1 to 1.3 s | Never | 7,898 to 44,056 | 0 |
| The peers pause for 1.5 s | 1.1 to 1.3 s | Never | 11,076 to 22,355 | 0 |
| Their capacity falls to 8,000 tx/s | 2.6 to 2.8 s | The same | 25,233 to 26,405 | The same |
| To 2,000 | 1.3 to 1.6 s | The same | 23,948 to 28,906 | The same |
| To 200 | 1.1 to 1.3 s | 2.1 to 2.3 s | 18,480 to 21,234 | 13,118 to 13,227 |
| A delay of 1.5 s, and 8,000 | 1.1 to 1.3 s | 3.3 to 3.6 s | 33,986 to 39,288 | 22,440 to 24,999 |

**Cost.** The last two rows: an overload that begins with a stall queues up to 1.2 s more. It was not run at full size.

**What stays.** Until a late block arrives, its peers report what stopped ones do. Any bound on the backlog of stopped peers therefore throttles a longer delay,
and `throttleEndsSoonAfterRestartedPeersHaveCaughtUp` demands one below 3 s.

**Tests.** `StallAtPeakTest.suddenLongDelayToThePeersThrottlesNothing`; `CommitStallTest`. `suddenDelayOfThreeSeconds*` is expected to fail.

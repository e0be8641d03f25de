# A burst on slow links between orderers takes seconds

**Found by** a tester, which is a model. **Open for slow receivers, which is the first case.**

**Symptom.** Four `bft` orderers of 0.4.0 received at 10 Mbit/s each. A member sent 12 KB memos at twice that for 8 s. Admitted calls took up to 17.8 s, with six view changes.

**Cause.** A lane could have 1 MiB uncertified, which is 0.84 s of such a link, and the orderer's votes waited behind it. Its retransmissions added copies of all overdue batches. They are now [one probe](../slow-orderers.md), which can still be a large batch.

**Attempts.** These are simulated p99s in seconds, for the burst at each of four orderers; the second leads, and was replaced in every row. The tester's case was not run again.

| Variant | p99 |
|---|---|
| As it is | 4.1; 3.1; 2.5; 2.6 |
| The probe waits 1 ms longer for each KB in flight | 3.3; 3.1; 2.5; 2.5 |
| 256 KiB uncertified | 3.6; 4.0; 3.9; 3.8 |
| Both | 2.3; 2.7; 2.4; 2.2 |

None was kept. At capacity, that delay would leave a lost batch unsent for up to 8 s, and the leader is replaced anyway.

**Fix.** A batch's *first* acknowledgement measures the lane's own link, and no slow member of a quorum. `LinkWindow` keeps the bytes without one to 150 ms of that link, and cuts batches to fit.
My first version took the lowest delay ever seen for the base. By reading, a longer round trip would then have held the lane at its minimum. So a delay that the bytes cannot explain at 10 Mbit/s becomes the base.

| Simulated, at twice the link's rate: p99 in seconds for the leader's lane and two others | Before | Now |
|---|---|---|
| 5 Mbit/s to each orderer | 6.6; 4.8; 4.6, each with a new leader | 2.9 with a new leader; 2.2; 2.3 |
| 10 Mbit/s | 4.5 with a new leader; 3.8; 3.1 | 1.6; 1.4; 1.5 |
| 40 Mbit/s | 2.7 with a new leader; 2.0; 2.5 | 1.2; 1.3; 1.5 |

**Cost.** At 40 Mbit/s, a burst of 3 s had 18 to 48% more refusals, in place of the queue. One lane at 12,000 tx/s with pauses of up to 900 ms carried no less in nine runs, and a sudden delay of up to 400 ms changed nothing.
Below 10 Mbit/s, the minimum of 128 KiB can still cost the leader its role. It was not run at full size.

**The fix missed the first case.** The simulation limited what an orderer sends, and the tester what it receives. A second tester reran that on real processes: 8 to 12 view changes in four runs, and none without the limit.
Most refusals came only at the timeout, where 0.4.0 refused within 0.4 s, with 19 view changes in one longer burst. By reading, the window follows the fastest receiver, and the SDK takes the view changes for a stall.

One pair of runs had 2 view changes before the window and 17 with it, and I began to undo it. Three further runs without it had 8, 12 and 12, so it is not the cause, and stays.
In two of these five runs, with and without it, nothing that was offered 24 s after the burst committed. So the copies can keep the links full at a fifth of their rate.

**Tests.** `SlowLinkTest`, whose second case was expected to fail; `LinkWindowTest`. `burstOfSeveralLanesKeepsTheLeaderOfSlowReceivers` is expected to fail.

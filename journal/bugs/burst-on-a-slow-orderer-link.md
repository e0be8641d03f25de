# A burst on slow links between orderers takes seconds

**Found by** a tester, which is a model. **Open.**

**Symptom.** Four `bft` orderers of 0.4.0 received at 10 Mbit/s each. A member sent 12 KB memos at twice that for 8 s. Admitted calls took up to 17.8 s, with six view changes.

**Cause.** A lane may have 1 MiB uncertified, which is 0.84 s of such a link, and the orderer's votes wait behind it. Its retransmissions added copies of all overdue batches. They are now [one probe](../slow-orderers.md), which can still be a large batch.

**Attempts.** These are simulated p99s in seconds, for the burst at each of four orderers; the second leads, and was replaced in every row. The tester's case was not run again.

| Variant | p99 |
|---|---|
| As it is | 4.1; 3.1; 2.5; 2.6 |
| The probe waits 1 ms longer for each KB in flight | 3.3; 3.1; 2.5; 2.5 |
| 256 KiB uncertified | 3.6; 4.0; 3.9; 3.8 |
| Both | 2.3; 2.7; 2.4; 2.2 |

None was kept. At capacity, that delay would leave a lost batch unsent for up to 8 s, and the leader is replaced anyway. Votes need a connection of their own, or batches must be split.

**Test.** `SlowLinkTest`, expected to fail. Its other case bounds the delay by 5 s.

# One append reset the election backoff of `raft`

**Found by.** A tester, which is a model. With 1.5 cores for 18 processes, a bare quorum once reached term 55 without a commit.

**Cause.** By reading, so it may have had another cause. The first append of a leader reset the backoff, and the timeout
for a silent leader grew only with a replica's own late timers. Leaders that were elected and then delayed kept all timeouts at their minimum.

**Fix.** An election counts as lost until its term has a decision. From the fifth in a row, the backoff also extends the timeout for a silent
leader, until one has lasted that long. A healthy term decides within a round trip, so its timeouts are unchanged.

**Cost.** After such a period, replacing a dead leader can take up to 38 s longer.

**Test.** `ElectionTimeoutTest.leaderMayBeSilentLongerAfterManyTermsWithoutADecision`.

**Rerun.** Four of seven orderers, 14 peers and a gateway shared one core, on a host with a load average of 130. Eight clients sent operations, and the leader was killed twice.
Commits came in all three phases, after 139, 112 and 49 s, at terms 17, 28 and 34. That is one run, and the earlier code was not run beside it.

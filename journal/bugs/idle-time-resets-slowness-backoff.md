# With slow disks, `raft` replaced its leader for almost every block

**Found by** a tester, which is a model, with fsyncs of 1.5 s at all orderers.

**Cause.** `SlownessBackoff` took 3 s without overdue work as proof of a fast leader. With slow disks and one client, the pause between
two blocks is that long, so the next block ended the term.

**Fix.** Idle time counts only if the last decision was not slow. One run each on real processes, with one client:

| | Commits | Duration | Last term or view |
|---|---|---|---|
| `raft` before | 10 | 259 s | 16 |
| `raft` after | 19 | 247 s | 9, for the last 11 commits |
| `bft`, unchanged | 11 | 256 s | 21 |

**Cost.** After a period of slow leaders, the longer grace period lasts until the first fast decision, instead of 3 s of idle time.

**`bft` is unchanged.** It replaces each leader as `PERSISTENTLY_SLOW` after about 20 s. A commit took 18 to 27 s with a view change, and the one without took 18 s.
Doubling its timeouts after views that decide would gain little, and would let a lying leader be that much slower.

**Test.** `SlownessBackoffTest.idleTimeResetsTheGracePeriodOnlyAfterAFastDecision`.

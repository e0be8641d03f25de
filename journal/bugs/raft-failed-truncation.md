# A failed truncation of the Raft log was not reported

Found by a model that reviewed Ratis's source. The orderer would stop later, and say only that Ratis had
stopped.

**Cause.** Ratis ignores the error, closes itself at the next write, and never answers the append.

**Fix.** The replica waits for a truncation, and stops with its index and directory if Ratis closes meanwhile.
Ratis passes the exception to no callback, so the disk's own error is still only in Ratis's warning just
before, to which the message refers.

**Test.** `RatisServerTest.failedTruncationIsReported`.

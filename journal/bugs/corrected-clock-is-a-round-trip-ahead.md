# A leader whose clock was ahead proposed a time slightly in the future

**Found by** `BlockTimeTest.leaderWithAWrongClockFollowsTheRestOfAQuorum`, once the [stamp's](../directory-stamp.md) writes had shifted its random message delays.

**Symptom.** A block's time was 6 ms after the moment at which it was final.

**Cause.** A clock that is ahead was corrected to the upper bound of the others' clocks, which exceeds them by the report's round trip. The test had passed because its block took longer than that.

**Fix.** If the clock is over 500 ms ahead and the bounds are at most 500 ms apart, it is corrected to the lower bound, like a clock that is behind.

**Cost.** Such a leader's times are up to one message delay early.

**Test.** `BlockTimeTest.leaderWhoseClockIsAheadProposesNoFutureTime`, which reads the time at the proposal.

# A status watch stopped a peer

**Found by.** A tester, which is a model.

**Symptom.** The commit thread stopped the node when the block of a watched transaction was unreadable.

**Cause.** The look-up for an expired watch ran on that thread, and its exception was fatal.

**Fix.** The watch ends with `UNKNOWN`.

**Cost.** None.

**Test.** `SessionServiceTest.unreadableStatusOfAWatchDoesNotStopTheCommit`.

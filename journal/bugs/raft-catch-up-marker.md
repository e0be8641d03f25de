# A `raft` orderer could not confirm its disk after a kill during its catch-up

A tester (a model) killed a returning orderer just after its first marker, together with another one.

**Cause.** The marker named the learned log end, which the disk did not hold yet.

**Fix.** It names the durable log. That alone is unsafe: a holder that has lost its marker would forget the votes of a restored disk,
as the mutation `NO_INITIAL_MARKER` shows. Such a holder alone gets the learned position.

**Cost.** One more field in the request, which peers of 0.2.0 ignore.

**Test.** `RaftConformanceTest.markerOfACatchUpNamesOnlyWhatTheDiskHolds`.

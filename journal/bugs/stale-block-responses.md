# A lying orderer stopped a catch-up

A tester (a model) answered every block request at once with copies of block 1.

**Cause.** Known blocks were skipped, the response counted as full, and its source stayed the fastest.

**Fix.** The heights must ascend from the requested one, and only blocks count toward a full response. It costs nothing.

**Test.** `RecoveryTest.catchUpLeavesASourceThatRepeatsAnOldBlock`.

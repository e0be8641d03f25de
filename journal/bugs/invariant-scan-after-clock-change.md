# A clock that had run ahead postponed the scan for shortfalls

**Found by** a tester (a model), by reading. The next scan's time was stored by the wall clock, so after a scan with a
clock that was a year ahead, none followed for a year.

**Fix.** The manifest also holds the scan's start, and a clock before that starts a new scan. Earlier manifests stay readable.

**Test.** `ContractIndexesTest.invariantsAreSummedAgainAfterTheClockIsSetBack`.

The timed scan, and this test with it, has since been [replaced](forged-shortfall-shows-late.md).

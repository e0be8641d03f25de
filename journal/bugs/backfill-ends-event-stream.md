# An event stream ended during a backfill

**Found by** a tester (a model).

**Symptom.** `events` exited with 1 when the organization's only peer returned from a snapshot.

**Cause.** The stream took "this peer lacks that block" from every own peer as final. A peer also says that of blocks that
it is about to fetch.

**Fix.** The stream waits, and reports the reason as it does any failure of its peer. Offline blocks can return too, so the two
cases need no distinction. A first attempt only made the error retryable, which still ended the command. The stream's checks
of heads now ask all nodes at once, so silent peers delay a poll by 3 s at most.

**Cost.** A consumer whose cursor is in offline blocks waits instead of failing.

**Test.** `ScriptedNodeReaderTest.streamWaitsForBlocksThatNoOwnPeerHoldsYet`.

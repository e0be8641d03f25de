# A batch whose holders were all replaced halted ordering for good

From entry 2 of the project's records. In the simulator, three of four `bft` orderers prepared a batch, and got empty disks in turn
without waiting for `ready`. All four then decided it, signed its header, and waited without a reason or a remedy.
A tester (a model) showed the same halt with real `raft` orderers, where the surviving follower had an entry without its batch. The procedure ends it there too.

**Cause.** A later view must decide a prepared value, and a header was signed without its batches.

**What no protocol can fix.** No copy of the batch exists. Skipping it automatically is unsafe, because the running nodes see the same if a
silent or faulty node holds its final block. Nothing of it was confirmed unless a peer has that block. I suspected that `ready` could come too early;
it cannot, since it needs a commit of the current view and all its blocks.

**Fix.** An orderer signs a header only while it holds the batches up to it, so giving the batch up leaves no proof of a fork. After 5 s it
reports `batch`, is not `ready`, and asks the peers again, which also ends the wait if only they hold the block.
The manual has the procedure.

**Cost.** An orderer that must fetch a batch signs after that fetch.

**Test.** `LostBatchScenarioTest`.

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
The first fix stopped there, with a manual procedure, so the tester's case still failed: `vouch --continue-from-peers` succeeded and resumed nothing.

Now that vouch gives the batch up. Each orderer reports that it lacks the batch and has the vouch. When all do at one height, each discards
its consensus state, and the epoch restarts when all have. I rejected two simpler rules. Discarding at the vouch fails because vouches
come one after another, and the remaining log is replicated again. Skipping the decision locally depends on timing, and can fork.

**Cost.** An orderer that must fetch a batch signs after that fetch. `ChainStatus` has one more field. An absent or lying orderer
prevents the agreement, and the operators then move the directories by hand.

**Test.** `LostBatchScenarioTest`.

# A peer committed blocks that contradicted a head it had seen

**Found by.** A model, by reading. A simulation reproduced it.

**Symptom.** A peer at height 3 saw the final header of block 5. It then committed another chain's blocks 4 to 7, without an alarm.

**Cause.** `ForkDetector` compared a head only when it was shown, and dropped one above the last block.

**Fix.** `PendingHeads` retains each node's higher heads. Each block is compared with them before it is relayed or committed.
The thresholds for a halt are unchanged, and signatures are still verified only after a conflict.

**Rejected.** Comparing only `KnownHead`. A higher head of the second chain replaces it before the blocks arrive.

**Cost.** Up to 256 KiB of encoded headers per node. A peer that knew of [given-up blocks](peers-wait-for-given-up-blocks.md) halted when they were replaced, until it learned of vouches.

**Limits.** A restart forgets the heads. A node's heads are [evicted](snapshot-skips-shown-heads.md) beyond that size.

**Tests.** `SynchronizerTest.blockThatContradictsAnEarlierHeadHaltsThePeerOnlyIfAQuorumSignedThatHead`.

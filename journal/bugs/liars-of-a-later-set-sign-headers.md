# The liars of a later, larger set could sign a header of an earlier one

**Found by.** A tester, which is a model. [Two](old-threshold-forges-blocks.md) [fixes](missed-update-forges-blocks.md) narrowed it.

**Symptom.** After growth from 4 to 7 orderers, two liars forked a peer that could not learn of the growth.

**Cause.** A header needed f + 1 signatures, which leaves no margin for a later f. Both fixes depended on news of the update,
which the liars can withhold.

**Fix.** Acceptance no longer depends on that news.
- A `bft` header carries a quorum of signatures, and rules version 3 requires them: at peers, orderers and clients, and in proofs.
- A peer confirms a block of earlier rules that has fewer. Confirmation by orderers takes a quorum too.
- An update is refused if its f reaches the quorum of any earlier configuration. So the tolerated liars are never a quorum.

**Wrong guess.** The second fix rejected this since it would not cover growth from one orderer. The update rules never allowed that growth.

**Rejected.** Erasing old keys: a liar keeps its copy. A lease on the configuration: the liars fork the peer before it ends.

**What no protocol can fix.** Let Q be a quorum of the last configuration that a peer knows. Suppose that each orderer in Q lies, has lost
its key to the liars, or has been cut off with the peer since before the update. Compare a run without the update, in which Q is
correct and the other f orderers have crashed. The peer receives the same messages in both. It must commit in the second, so it commits in the
first. Any rule that survives f crashes accepts some such Q, so a quorum is the most that a rule can ask. Asking other members about each block
only adds them to the set that is cut off, and stops the ledger while they are down. The case takes more faulty orderers than the
larger set tolerates, if a leaked key and an orderer that has not yet received the update count as faults.
The [read lease](cut-off-peer-serves-revoked-identity.md) does not help: the same quorum grants it. `SynchronizerTest.peerThatCannotLearnTheUpdateRefusesABlockOfAQuorumOfFormerOrderers` is expected to fail.

**Cost.** With 7 orderers, a header has 5 signatures instead of 3: about 140 bytes and two verifications more per block, and finality
waits for the fifth signer. [cost-of-the-fixes](../cost-of-the-fixes.md) has the latency with 4 orderers. Replaying `bft` blocks of 0.2.0 needs confirmations. A network grows from 4 to at
most 9 orderers, and from 7 to 15.

**Test.** `SynchronizerTest.peerThatCannotLearnTheUpdateRefusesABlockOfTheFormerOrderers`, `BlockConfirmerTest.twoOfFourOrderersConfirmNoBlock`,
`BlockVerifierTest` and `UpdateRulesTest`.

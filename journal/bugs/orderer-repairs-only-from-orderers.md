# Headers that only one orderer retained were never repaired, and failed the audit

**Found by** a tester, which is a model, on real processes.

**Symptom.** An orderer with a longer retention than the others lost header segments twice. Its `first_height` stayed at a repaired block,
and the audit failed, although every peer held the blocks.

**Cause.** Repairs came only from orderers. The [drop of lost headers](lost-pruning-point-fails-audit.md) covers only a run that starts at the first height.

**Fix.** `PeerBlockRepairer` asks the peers once the orderers have supplied no copy for 10 s. A peer can hold a discarded chain with valid
signatures, so its copy must also have the hash that the orderer's own header, or the next one, gives. A run of lost headers is therefore fetched from its end downwards.

**Rejected, without a run.** The tester suspected `HeaderScrubber.recordMissingBlock`. Letting it drop repaired copies too would delete readable blocks,
and would not help once the first segment has been rewritten, or after damage in the middle.

**Cost.** One request a second while no node has a copy. At most 50 blocks a second are repaired, each with two fsyncs on the event loop.
The damage stays while those blocks are offline at all peers.

**Tests.** `BlockRepairTest.headersThatAreLostAgainAfterTheOthersPrunedAreRepairedFromThePeers` and `repairRefusesTheBlocksOfADiscardedChain`, which also fails without the check of the hash.
On real processes, with about 400 lost headers that the others had pruned, the audit still failed after 137 s without the fix, and passed after 24 s with it, in one run each.

# An orderer with an outdated `updates.bin` stored a forged block

**Found by.** Testers, which are models, by reading. It was then shown with the real orderer core in a simulation, not on real processes.

**Symptom.** A `bft` network of rules 1 or 2 had grown from 4 to 7 orderers. Two liars signed another block 1.
- An emptied orderer that knew only the genesis stored it. With an unknown version of the ordering metadata, the block stopped the orderer.
- Any orderer took it as the repair of a damaged block, and served it.
- Keys that had been replaced counted as witnesses, since their orderers kept their IDs.
- A peer that asked for updates got an exception for a header of an unknown `format_version` that former orderers had signed.

**Cause.** [The earlier fix](orderer-fetches-forged-history.md) asked for witnesses only if a later configuration was known, and never for a repair.

**Fix.**
- A header with less than a quorum of signatures needs a quorum of witnesses. No later configuration tolerates that many liars.
- A repair must have the hash that the stored header or its successor gives. If both are damaged, it needs witnesses.
- A signer counts only if its key is still current. `verifyOrderedUpdate` treats an unknown format as malformed.

**The plain rule would have halted.** Two cases needed more:
- An upgrade can find a block with two signatures at two of four orderers and at no peer. The other two can neither fetch nor finalize it.
  So an orderer's own decision confirms a block.
- If four members run seven orderers, the signers and one peer per member can be fewer than five. So a peer counts as all orderers of its member.

A tester (a model) found a third on real processes: only a block's two signers held it, the others had pruned it, and an emptied orderer waited
forever. It now skips such blocks after 10 s, as it skips those that all have pruned (`emptyOrdererSkipsBlocksThatOnlyTheirTwoSignersHold`).

It also showed that with all orderers emptied, and those blocks at only two members, no vouch resumed ordering. The quorum guards only against an unknown
later configuration, and `--continue-from-peers` states that the running peers show the latest. So 5 s after it, f + 1 witnesses suffice, as before.
If that statement is false and no correct peer answers, the liars can still forge. An orderer that a later update adds now takes this vouch too.

An orderer also reads a peer's range to its end and asks the next peer at once, since most blocks now need several peers.

**Rejected.** Following the hash chain down from a header with a quorum needs all later headers before the first block is stored.

**Cost.** A `bft` block of 0.2.0 is fetched from up to a quorum of nodes. If all orderers are emptied and too few members have those
blocks online, they wait for the vouch. The time was not measured.

**Tests.** `ForgedHistoryTest`, `BlockVerifierTest` and `RestartScenarioTest.emptyOrderersFetchBlocksWithTooFewSigners*`.

`emptyOrderersFetchTheBlocksOfARemovedOrdererFromThePeers` now replaces two orderers. With peers removed as witnesses it fails; its former version passed.

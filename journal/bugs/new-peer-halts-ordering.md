# Adding a peer halted a bare quorum

Two testers (models) added a peer to the organization of an orderer that had resumed by its markers. It fell back to `rejoining`.

**Cause.** A vouch made every decision count as made after the start, which is false for a restored disk. To compensate, such an orderer
never entered an epoch with other holders directly, and the new holders had no marker.

**Fix.** After a vouch the rejoin query goes on until the rest of a quorum has answered. Only later decisions are fresh, and those
need no check, whoever holds the markers. Larger write quorums would have covered only one added peer.

**Cost.** One more round of messages. An update that was accepted before that round needs a new check.

**Test.** `RestartScenarioTest.selfVouchedOrdererEntersAnEpochWithANewPeer`.

# An orderer that missed the replacement of its peers needed a vouch

From entry 11 of the project's records: with one more orderer down, an intact quorum did not resume.

**Cause.** A new peer cannot tell that it never had a marker from having lost it, and under `bft` only the own peers were sure to have one.

**Fix.** After such a change, own peers release votes only once other members hold a marker of the new epoch (`OwnPeerChange`). Their
earlier markers then prove that the orderer never voted in it. My first rule also counted a marker that the process had only read. The model refuted
that: the holder can lose it and then get an earlier one. Only acknowledged writes count.

A plain vouch also ended when the orderer fetched the missed update. It now lasts for the process.

**Cost.** After that update, and after later starts, the first vote waits up to 100 ms and a round trip, and a bare quorum needs those foreign peers.
An orderer that the update added, or one without foreign peers, still needs the others or a vouch: no node has a marker that could speak for it.

**Tests.** `RestartScenarioTest.quorumResumesWithAnOrdererThatMissedTheReplacementOfItsPeers`; `MarkerHolderScenarioTest`
(`*NewPeers*`, `vouchOutlastsAFetchedUpdate`); `ENTRY_STATE` in `restart-markers.pml`.

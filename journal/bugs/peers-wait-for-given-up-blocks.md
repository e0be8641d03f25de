# Peers waited for blocks that a vouch had given up

**Found by** a tester, which is a model.

**Symptom.** A peer had seen the signed head of an orderer that could not supply its blocks, and was then lost. After
`vouch --continue-from-peers` for the others, the peer stayed not ready until its restart.

**Cause.** A peer is not ready below a header that is proven final (`KnownHead`), and it does not learn of a vouch.

**Open.** The peer does not resume by itself, and it [halts](earlier-head-is-not-compared.md) when the new chain contradicts that header. Two ways were considered, and neither was built:

- Dropping a final header because a quorum of orderers shows less would answer from a restored orderer's [second chain](restored-orderers-fork.md).
- The orderers could report the vouch. But the header proves that the vouch gave up a final block, which its operator may not have known,
  and the waiting peer is the only sign of that while the absent node can still be brought back. A peer must not be ready below a final block that it knows of.

**Mitigation.** The procedure in docs/reference/rejoin.md restarts such peers. Once no node has shown the header for 20 s, the peer's status has the
`wait_reason` `absent_blocks`, with both remedies.

**Tests.** `SynchronizerTest.peerReportsAnAbsentFinalHeadAndWaitsForIt`, and on real processes `OrdererFaultTest.peerThatKnowsOfGivenUpBlocks*`,
of which `*ResumesByItself` is expected to fail.

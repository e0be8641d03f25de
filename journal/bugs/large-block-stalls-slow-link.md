# A large block never crossed a slow link

**Found by.** A tester, which is a model.

**Symptom.** A peer behind a link of 5 Mbit/s stayed `recovering` below a block of several MB, and changed its source every 2 s.

**Cause.** Only whole blocks counted as progress. The peer left a source after at most 4.5 s, which discarded the part that had arrived. A head of a later configuration
did the same every 2 s. A striped replay requested 32 parts at once, which all exceeded their timeout.

**Fix.** While a block has arrived in part, the peer changes its source only for a node that [wins a probe](../slow-peers-and-links.md#a-slow-link-or-a-trickling-source).
A stream that is left closes its connection unless that answers within 250 ms, so that its buffered bytes do not take the link. A replay's window starts at 2 parts.

**Cost.** Probes take about 6% of a slow link. A failover in the middle of a block takes one more round trip. A source that falls silent on a slow link is left after up to 4.5 s.

**Test.** `SynchronizerTest.receivesABlockThatTakesSecondsFromAnySource`, `headsOfALaterConfigurationDoNotInterruptASlowTransfer`,
`neighborThatSendsASmallForgedBlockDoesNotInterruptASlowTransfer` and `sourceThatTricklesABlockIsReplaced`; `GrpcDeliveryClientTest`.

# A returning orderer slowed the others

**Found by.** A tester, which is a model, on separate machines: a site's return gave a p99 of 6 to 10 s, and nine view changes. A later run of the
same scenario did not repeat that, so this is one cause, found in simulation, and perhaps not the tester's.

**Symptom.** Two cold orderers that were 50 s behind sent thousands of requests a second, and needed 16 to 22 s to become current. After a shorter absence they took clients
while they were still saturated, which gave a p99 of 2.7 s.

**Cause.** An orderer that is behind gets decisions from the plugin and final blocks from the fetcher at once. For each decided block it asked up to three orderers for each
batch, every 120 ms, although the whole block was on its way. It also stored and verified all new batches and certificates, which it could not acknowledge. Once its rejoin was complete, it could become the leader.

**Fix.** Over 64 blocks behind, it only fetches blocks, and tells the others that it does not vote.

**Test.** `StallAtPeakTest.returningSiteFetchesWholeBlocksInsteadOfBatches`, and `ClusterScenarioTest.successorThatIsFarBehindIsSkipped`.

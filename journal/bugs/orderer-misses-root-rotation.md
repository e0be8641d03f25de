# An orderer that missed a TLS root rotation did not return

A tester (a model) rotated the roots of all other members while one orderer was down.

**Cause.** It learned updates only from other orderers, whose new certificates it did not trust.

**Fix.** It also takes the configuration that a peer's final header proves, and its own peers stay reachable. That costs one more call per peer.

**Test.** `RestartScenarioTest.ordererThatReachesOnlyPeersLearnsTheLatestConfiguration`.

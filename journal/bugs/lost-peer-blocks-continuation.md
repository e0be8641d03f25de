# `vouch --continue-from-peers` waited for a lost peer

A tester (a model) let the only peer with the last block answer two emptied orderers, and then fail. The vouch succeeded, and nothing committed.

**Cause.** The highest head that a peer had shown never fell.

**Fix.** The command discards the heads, and all peers are asked again. An orderer that votes but may not sign below a peer's head now
reports `peer_blocks` too, and one whose markers are `blocked` is no longer `ready`.

**Cost.** None.

**Tests.** `RestartScenarioTest` (`continuationGivesUp*`, `orderersWhoseDecisionsDoNotReach*`).

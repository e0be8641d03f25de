# Two of seven liars gave an empty orderer a forged block

A tester (a model) showed this at a peer, and read it in the orderer. After a growth from 4 to 7 orderers, two liars can sign
another block 1. In a test, an emptied orderer stored it.

**Cause.** A fetched block needed only the signatures that its own configuration demands. Removed orderers' keys can supply them too.

**Fix.** While a later configuration is known, a block needs f + 1 of that configuration among its signers and senders (`BlockWitnesses`).
Across a pruned gap, the senders are asked for a range that enough of them hold. A peer's head from an epoch that has ended below it is discarded;
it had kept the orderer from becoming ready.

**Cost.** Blocks whose signers have left are fetched up to f + 1 times, and need as many sources. An orderer that has learned no later
configuration, from its `updates.bin` or a peer, still trusts the old keys.

**Tests.** `ForgedHistoryTest`; `RestartScenarioTest` (`peersHeadOfAnEndedEpoch*`, `emptyOrderersFetch*`).

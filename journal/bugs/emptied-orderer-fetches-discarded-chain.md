# An emptied orderer fetched a discarded chain despite its record

**Found by** a tester, which is a model, in one of two runs on real processes.

**Symptom.** The discarded chain ends with an update, and the orderer's `updates.bin` lacks the activation of rules version 5. The orderer fetched that chain from a peer that still had it.

**Cause.** An update before rules version 5 has no time of its own, so [such a head counts](discarded-chain-stops-orderers.md). The orderer judged the version before it had the peer's updates.
And a head that counted made its peer a source of all blocks, also under earlier rules.

**Fix.** The head's own verified configuration gives the version. A head that may be of either chain is awaited, but its peer supplies only updates above the kept height, and only once the head is verified.

**Rejected.** Counting such a peer as silent: a vouch would then give up a kept update.

**The wait that it adds.** Under earlier rules, emptied orderers wait if every peer's head is such an update, until the operators raise the recorded height.

**Tests.** `RestartScenarioTest`: `emptiedOrderersThatKnowNoActivation*` and `peerWithAnEarlyUpdate*`; `discarded-update.pml`.

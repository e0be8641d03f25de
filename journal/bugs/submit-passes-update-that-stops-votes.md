# `config submit` passed an update that stops the votes with all nodes running

**Found by** a model, by reading. An example replaces two of a single orderer's three marker peers at once.

**Cause.** The check exempted every such update, since it can be the only way to move a single peer or to replace lost keys.

**Fix.** The exemption no longer covers an update that changes several peers and no orderer or organization. Its steps can be submitted one at a time.

**Test.** `MarkerHolderCheckTest.singleOrdererLosesItsMarkerPeersOnlyIfSeveralAreReplacedAtOnce`.

# After a fork, one member could halt all peers again

**Found by.** A tester, which is a model, that ran the fork procedure.

**Symptom.** Once the operators had ended a halt, one header of the discarded chain halted every peer again. A header
above the kept chain instead kept restarted peers from becoming ready.

**Cause.** Nothing recorded that the members had decided between the chains.

**Fix.** A halt also creates `halt-resolution`, outside `data/`, and the next start without the halt writes its time there.
An older header then counts only while f + 1 orderers show it as their head. A peer that wrongly kept the discarded chain
therefore still halts, and so do all peers at a later fork.

**Rejected.** Ignoring only the header that caused the halt: the discarded chain has more. Ignoring all older headers:
an idle network has no other, so a peer on the wrong chain would become ready.

**Cost.** A file, which the operator creates at peers that did not halt. Under load the orderers' heads differ, so for 60 s
after that first start a peer may not become ready, or may not leave a stalled source.

**Test.** `SynchronizerTest.headerOfADiscardedChainDoesNotHaltThePeerAgain` and the three tests after it.

A source could also send the discarded blocks to an emptied peer. So blocks from before that time
[need confirmation](old-threshold-forges-blocks.md): `emptiedPeerRefusesTheBlocksOfADiscardedChain`.

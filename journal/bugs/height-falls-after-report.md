# A client's height fell after a report

**Found by** a tester (a model).

**Symptom.** A gateway answered a query at height 858 after a report at 859.

**Cause.** `LedgerReader` read its client's height but never raised it.

**Fix.** Reports, reference look-ups, blocks, events and the own peers' heads raise it. `submitConfigurationUpdate`
waits for an own peer to report the update's block. It does not adopt the orderer's number, which could be any, and it
waits only 3 s, since the update can be the one that replaces the own peers.

**Cost.** After a read at the fastest peer, a call at another one can wait for that block.

**Tests.** `ReaderAccessTest.everyAnswerOfAReaderRaisesItsClientsHeight`, `LaggingPeerTest`.

# A peer that was not ready ignored a returned archive

**Found by.** A tester, which is a model.

**Symptom.** An empty orderer needed block 1. The operators attached the peers' archives, but the peers did not
serve them until a restart.

**Cause.** Only a ready peer looked for returned segments, and no peer becomes ready without the orderers.

**Fix.** A peer that is not ready attaches them too.

**Cost.** One directory listing every 5 s while blocks are offline.

**Test.** `HistoryRecoveryTest.returnedArchiveIsServedByAPeerThatIsNotReady`.

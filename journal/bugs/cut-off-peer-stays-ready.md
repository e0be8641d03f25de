# A cut-off peer stayed ready

**Found by.** A tester, which is a model.

**Symptom.** It was `ready` 100 s after the cut, and answered from its old height.

**Cause.** Only a known higher block ended readiness, and a cut-off peer learns of none.

**Fix.** A peer is not ready after 20 s without a block or an answer from another organization.

**Attempts.** Requiring answers from orderers would end all reads during an ordering outage.

**Cost.** An organization that is the only one running answers no reads. Several organizations that are cut
off together still answer at their last height.

**Test.** `SynchronizerTest.peerIsReadyWithoutOrderersButNotWithoutAnyOtherMember`.

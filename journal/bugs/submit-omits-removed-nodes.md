# `config submit` named only the submitter's removed nodes

**Found by** a tester (a model), as a lead: after the removal of four orderers, the output named one as to be stopped.

**Cause.** The lines came only from `member sync`, which knows the member's own node directories.

**Fix.** `config submit` also names each removed node of another member, and its owner.

**Cost.** Further lines in the output, and in the JSON field `effects`.

**Test.** `GovernanceTest.everyChangeCommitsUnderLoad`, at the removal of an orderer.

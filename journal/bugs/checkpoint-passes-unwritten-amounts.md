# The audit's checkpoint passes amounts that were not written

Found by a tester, which is a model. With `--write-amounts` on a full disk, the audit failed but advanced its checkpoint, so no later run listed those amounts.

**Cause.** The buffered lines were written at the close, after the checkpoint.

**Fix.** They are synced first, and the error names the file.

**Test.** `ConfidentialBalanceTest.writesTheAmountsBeforeTheCheckpointPassesThem`.

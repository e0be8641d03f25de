# A function that catches a failed delta got a final rejection

**Found by** a tester, which is a model. It had once been filed as documented behavior.

**Symptom.** A function catches `DeltaRejection` and goes on, so it rejects nothing at any height. Under concurrent changes of the key, callers still got "would leave its bounds", and their references were taken.
In an atomic transaction, that rejection had no `operation_index`.

**Cause.** Validators took a delta that failed in block order for the function's rejection. They cannot know what the function would do.

**Fix.** From rules version 5 the flag is `READ_CONFLICT`, and the SDK executes the operation again. Only a function's own rejection is final.
Keeping the flags and freeing the reference was rejected: a status does not name its block's rules version, so a client could not tell the two meanings apart.

**Rerun** on real processes, once each: six callers of such a function on one key, for 15 s. Before, 155 committed and 107 were rejected. After, 351 committed, none was rejected, and 3 were refused after repeated conflicts.

**Cost.** The loser of a race for the last stock needs a second transaction for its rejection, which then has the contract's message.

**Tests.** `ValidityRulesTest.failedDeltaLeavesTheReferenceFreeForANewExecution`; `ValidatorFuzzTest` now also compares the audit under rules version 5.

# A rejected withdrawal showed a change of 0.00

**Found by** a tester (a model), in the fix of [false rejections](false-rejection.md).

**Symptom.** In a block's JSON, the overdraft of a busy account had a change that added 0.00 to it.

**Cause.** The record of a rejection encodes its bounds as deltas, and readers listed every delta as a change.

**Fix.** Only an execution has changes. It costs nothing.

**Test.** `BlockViewTest.conditionsOfARejectionAreNotChanges`.

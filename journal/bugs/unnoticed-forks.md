# Peers and the audit missed forks

**Found by.** A tester, which is a model.

**Symptom.** A peer ignored a fork that began before a configuration update. The audit passed two summaries
that differed above the auditor's height.

**Cause.** The peer required the conflicting header to name its own configuration number. The audit compared
summaries only with the blocks that it re-validated.

**Fix.** The peer counts valid signatures, whatever number the header names. The audit compares summaries with
each other at all other heights.

**Cost.** None.

**Test.** `SynchronizerTest.forkThatStartsBeforeAnUpdateHaltsThePeer` and
`AuditorTest.comparesSummariesWithEachOtherAboveTheLocalLedger`.

# `doctor` named no cause for a paused node

**Found by** a tester (a model): the node was "unreachable (null)".

**Cause.** `doctor` printed the message of the innermost exception, which had none.

**Fix.** It describes that exception like every other failure, by its class if it has no message.

**Test.** `DoctorTest.pausedNodeIsReportedWithACause`.

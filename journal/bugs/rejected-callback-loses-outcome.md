# Futures never completed with a bounded executor

**Found by** a tester (a model).

**Symptom.** 57 of 200 committed deposits had no outcome, even after `close()`.

**Cause.** The executor's `RejectedExecutionException` lost the completion, and the other verdicts of the same message.
An `Error` from a listener did the same.

**Fix.** A rejected completion runs on a virtual thread, as by default. Errors of listeners are logged.

**Cost.** Such a callback runs outside the caller's executor.

**Tests.** `CallCompletionTest.completesFuturesThatTheExecutorRejects`.

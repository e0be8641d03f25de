# A consumer that polled without blocking never left a cut-off peer

**Found by** a tester (a model).

**Symptom.** With `pollEvent(Duration.ZERO)`, no event arrived although another own peer was ahead.

**Cause.** The stream summed the polls' timeouts to find out how long it had been idle.

**Fix.** It measures the time since its last block.

**Cost.** None.

**Tests.** `ScriptedNodeReaderTest.pollWithoutATimeoutLeavesAPeerThatIsBehind`.

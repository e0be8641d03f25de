# Some calls never found the network after a root rotation

**Found by** a tester (a model).

**Symptom.** `/readyz`, `--min-height` and `status --reference` failed for good in a directory that had missed a TLS
root rotation.

**Cause.** Only plain queries and operations fetched the configuration after a failure.

**Fix.** Waits for a height, simulations, status watches, readers and event streams fetch it too. A background fetch
goes to another member at once if all own peers have failed: a try at a silent own peer had outlasted it.

**Cost.** One configuration request at a time while own peers fail.

**Tests.** `CallCompletionTest`, `ScriptedNodeReaderTest`.

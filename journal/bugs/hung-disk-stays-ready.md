# An orderer whose fsyncs hung stayed `ready`

**Found by.** A tester, which is a model, on real processes with a preloaded `fsync`.

**Symptom.** The orderer cast no vote, but kept up by fetching final blocks into memory. The documented rolling restart then stopped ordering.

**Cause.** Readiness compared only heights. Nothing bounded the age of a disk operation.

**Fix.** `EventLoop` records when each thread's task started. While one has run for 15 s, the node reports `wait_reason` `disk` and is not `ready`.
The check is outside the core, since an fsync can block the event loop too. Voting and admission are unchanged, so slow disks still make progress.

An idle orderer needs [a probe](idle-orderer-misses-hung-disk.md) too.

**Cost.** A clock reading for each task.

**Test.** `OrdererNodeTest.isNotReadyWhileADiskOperationHangs`.

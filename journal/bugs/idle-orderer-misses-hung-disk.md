# An idle orderer with a hung disk stayed `ready`

**Found by** a tester, which is a model, by reading. With a preloaded `fsync` that never returned, three idle `raft` orderers were still `ready` after 35 s.

**Cause.** [The check](hung-disk-stays-ready.md) bounds the age of running operations, and an idle orderer started none.

**Fix.** `DiskProbe` overwrites and syncs one byte every 5 s, off the event loop. In the same run, all three now report `disk` after 17 s.

**Cost.** One fsync per 5 s. An idle orderer also stops if that write fails. The probe covers only the file system of `data/` itself.

**Test.** `OrdererNodeTest.idleOrdererNoticesAHungDisk`.

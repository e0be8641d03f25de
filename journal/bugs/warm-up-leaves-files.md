# A killed warm-up left files, and the log misled

**Found by** a tester, which is a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Each kill of a warming gateway left 28 MB in the temporary directory. | Only a shutdown hook deleted them. | The owner holds a lock in the directory. The next warm-up deletes the same user's directories whose lock is free. | `TemporaryDirectoryTest` |
| After a kill, the next start created no AOT cache. | The orphaned training run still wrote into the directory whose deletion came first. | That deletion may fail. | `AotCacheTest` |
| A failed warm-up logged "Warmed up". | The message ignored the outcome. | It is omitted. | `WarmUpLogTest` |
| Every node logged "Collecting endorsements". | A scratch peer logged it on a shared event loop, and the filter knows only threads. | The collector asks the filter on the thread that creates it. In the logs of 247 nodes, no other scratch line had passed. | `WarmUpTest` |

A process ID in the name was rejected: containers can share a temporary directory without seeing each other's processes.

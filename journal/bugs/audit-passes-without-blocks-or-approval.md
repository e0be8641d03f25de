# The audit passed what it had not checked, and `cluster status` called running nodes down

**Found by** testers (models), on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| "Audit passed" for a member's directory whose nodes run on other hosts | A peer without blocks was only a warning. | It fails if no peer has `data/blocks`. | `StoredCopiesTest.auditThatComparesNoBlockFails` |
| It passed a backup without `backup-organization` or the genesis approval, which `restore` refused for a new peer. | Backups of 0.2.0 and earlier can lack them. | A marker with a height shows a later release, whose backup needs both. | `backupWithoutAFileThatANewPeerNeedsFails` |
| `cluster status` showed those nodes as `down`, which invited `cluster up`. | No local lock counted as not running. | It asks at the node's address, with the node's certificate. `up` and `start` refuse a node that answers there. | `RemoteNodeTest` |

**Cost.** These commands try one connection for each stopped node, which takes 3 s if its host drops packets. A copy that is unreachable still counts as down.

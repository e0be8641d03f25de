# A running event stream missed the replacement of its peer

**Found by** a tester (a model).

**Symptom.** After the organization's only peer was replaced or moved, `events` retried the old address for good.

**Cause.** The stream fetched a configuration only for a block that needed it.

**Fix.** It also fetches one after each configuration block, and whenever its peer fails.

**Cost.** One request per update.

**Tests.** `ScriptedNodeReaderTest.failingPeerMakesAStreamFetchTheConfiguration`.

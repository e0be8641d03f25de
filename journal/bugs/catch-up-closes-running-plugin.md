# A catch-up could close the plugin inside its own call

Found by a tester (a model). It read that `bft` would then use a closed log, which stops the node. It was not
seen on real processes.

**Cause.** A plugin's request for a catch-up applied buffered blocks at once, and a configuration block ends
the epoch.

**Fix.** The request runs as a task of its own.

**Test.** `IntactDiskRestartTest.catchUpRequestDoesNotCloseThePluginInsideItsOwnCall`.

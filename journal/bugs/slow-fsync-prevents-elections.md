# Slow disks prevented every election and view change

A tester (a model) delayed each fsync of the orderers by 1.5 s. Nothing committed under either plugin.

**Cause.** The timeouts stopped growing at about 4 s, and `raft`'s timeout for a silent leader never grew.

**Fix.** `bft` doubles them after views without any decision, and `raft` after lost elections. `raft` also adds the lateness of its
own timers, which covers a lack of CPU. Measuring only the local disk would not do: fast orderers would still depose slow ones that the quorum needs.

**Cost.** After such a period, replacing a leader can take up to about a minute.

**Tests.** `RestartScenarioTest.viewsOutlastSlowDisks`, `ElectionBackoffTest`.

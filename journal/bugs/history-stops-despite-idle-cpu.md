# The history stopped although a third of the core was idle

**Found by** a tester, which is a model.

**Symptom.** On a one-core peer whose load took 55 to 62% of the core, the history's lag grew at the ledger's full rate, and current reports timed out.
On the reference setup, histories were 6.3 million transactions behind after 80 s of overload, and never caught up at the peak.

**Cause.** `Pacer` stopped the history while the other Java threads took over 40% of the cores. That was a guess of the rate at which a history cannot follow anyway.
Report threads counted as the ledger's, so reports paused the history that they waited for. Two reactions to a lag then added work: at 50,000 blocks a second store
imported the whole state, and a peer that had stood in for absent keepers kept a history until its restart.

**Fix.** The pacer reads the cores' idle time, gives the history all of it but a reserve of 15%, and counts the time of reports as idle. The commit backlog still stops it. Only a store that *starts* far behind
gets an import beside it. A peer that stands in probes the keepers every 2 s, and stops when one is ready.

The one-core case now catches up within 10 s. [history-throughput](../history-throughput.md#priority) has the reasons for the limits.

**Cost.** At rates that a history cannot follow, it now runs too, until the machine is 85% busy or commits are 100 ms behind.

**Tests.** `PacerTest.historyUsesIdleTimeBesideABusyLedger`, `CpuSamplerTest`, and in `HistoryRecoveryTest`, `storeThatFallsBehindWhileRunningStartsNoImport` and `fallbackEndsWhenAKeeperReturnsAndContinuesAtTheNextAbsence`.

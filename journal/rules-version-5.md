# Rules version 5

**Problem.** Several fixes change a flag or a result, and a network must still upgrade while it runs.

**Decision.** One activation holds them all, with one `RulesFeature` for each rule. A fix that needs no activation does not wait for it.

| Option for earlier networks | Verdict |
|---|---|
| Endorse only under versions 4 and 5, and replace the grain JAR of 0.3.0 | A network of 0.3.0 would stop, and so would one of 0.4.0 that is between the steps of its upgrade. |
| Conditions on the version inside the grain contract | Each later fix could change an earlier version's results unnoticed. |
| Keep one JAR for each released version | Chosen. It costs 0.4 MB, and an earlier JAR is loaded only when its version runs. |

A network of 0.4.0 has its encryption keys, so one update activates rules and contracts. The rolling upgrade tests run from both releases, which adds about 3 minutes to the suite.

The fixtures of 0.3.0 and 0.4.0 were missing because their generator hung: a current report carries the system's time, and its nodes run in 2020. It now asks at a height.
Builds of the two releases, with only that change to the test, wrote them. RocksDB's unpacked library and its logs were removed from the archives.

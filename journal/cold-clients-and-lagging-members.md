# A thousand cold clients, and a member whose peer lags

Earlier runs saw [timeouts](scaling.md) and [lost operations](sdk-load-control.md) in these cases. Is a promise broken?

Seven members with one peer each, four `bft` orderers and `bench` shared four cores of a machine with a load average of up to 100.
The load was 100 operations a second, with a timeout of 30 s. Each case ran once.

| Case | During it | Afterwards | `audit --history` |
|---|---|---|---|
| 1,008 cold SDK instances start at once | For 115 s, about 30 commits a second. 4,356 refused, 2,297 unresolved. | From 135 s on, all commit. | Passed |
| One member's only peer runs 3% of the time, for 45 s | 578 refused, 35 unresolved. All 9,750 operations of the run that did not need it committed, at a p99 of 650 ms. | All commit within 5 s. | Passed |

Both are a matter of speed. No outcome was wrong, the number of open calls stayed below 30 s of load, and service returned under the same load
without a restart. The p99 of refusals was 32.6 and 30.2 s, within the timeout plus 3 s. That misses "about a second": a client
cannot tell a handshake that starves for CPU from an outage, in which it waits.

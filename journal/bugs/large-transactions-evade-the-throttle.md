# One member's large transactions stopped all others

Found by a developer (a model), who read the admission code for ways in which one member stops another.

**How it showed.** Three organizations ran under `raft`, each peer pinned to one core of a busy machine. One member
signed, with its own peer's key, transactions that write 1,600 of its identity keys each, and submitted them at its byte
quota. Another member deposited cash once a second.

| Build | Admitted from the member | The other's deposits during the flood | Peers afterwards |
|---|---|---|---|
| Before | 16 to 21 MB/s | 1 of 80 committed. The rest timed out after 30 s. | `recovering`, about 1,000 blocks behind |
| After, at a load average of 160 on 32 cores | 2.3 to 3.5 MB/s | 47 of 80 committed, in at most 3.3 s. The rest were refused within 0.8 s. | `ready` |
| After, at a load average of 90 | 2.1 to 3.5 MB/s | All committed, in at most 6.6 s. | `ready` |

**Cause.** While the peers lag, `AdmissionThrottle` gives each organization an equal rate of declared transactions, and
the network at least 500 a second. Transactions below 32 KiB are not paced, so that minimum carried the whole quota. The
throttle never limited the member, and the peers' lag had no bound.

**Fix.** The throttle, and the measurement of the peers' rate, count at least one transaction per 512 bytes.

**Cost.** None for ordinary transactions, which are smaller. A member can still keep the peers saturated, and a saturated
peer refuses some endorsements.

**Wrong guess.** The first suspect was a bundle with thousands of signatures. A bundle has at most one for each peer.

**Test.** `AdmissionTest.largeTransactionsWithinTheQuotaCauseBoundedLagAndSpareAnotherOrganization`.

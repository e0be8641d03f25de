# Faults of the console, gateway and commands in 0.3.0

| Fault | Cause | Fix | Rejected or failed |
|---|---|---|---|
| A second window applied a deposit again | A form acknowledged any outcome that it showed, however late | Only a prompt outcome of a first attempt is acknowledged without the user | An acknowledgement per tab: a duplicated tab copies session storage |
| "Discrepancies: none" | The record listed only the reasons of a refusal | `present_documents` records what the contract finds. Under grain 3 the review only omits the claim. | A comparison in the console, which would repeat the unit conversion |
| A seller saw no offers | The report selected only by buyer | A further index term, under both parties | Appending the seller to the old term: `PreviousReleaseTest` requires all earlier postings |
| Dropped proposals | Only the page held them | Cache storage, merged by hash | Local storage: one proposal could fill the quota that submissions need |
| Exit code 1 after a timeout | Every failed look-up counted as a failed row | Such rows, and those never looked up, are unknown | |
| 504 after SIGTERM | The SDK closed first | Stop admission, end streams, wait, then close the SDK | Only swapping the order: a stream would use the whole timeout |
| Log flood | gRPC warns at each failed resolution | Five similar records a minute, and rotation by copying | Renaming the file: the JVM's own errors would follow it. Keying by template: gRPC's records arrive formatted. |
| `InternalError` in the sandbox | Only links to files were followed | Follow linked directories and `include` lines, and allow single files | Allowing /etc, where keys can be |
| Ignored annotations | Only peers have an installed JAR | A peer serves the file | A field of the configuration, which would have to wait for rules version 4 |
| A query timed out beside a paused peer | Installed contracts hedged after 3 s; confirmed in simulation | 1 s for queries | |

The gain of the optimizing compiler for `events` is not measured.

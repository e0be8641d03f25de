# Reports, indexes and decoding of installed contracts

## Problem

Only bundled contracts had reports, indexes and decoded events, because those ran in the peer's or the client's own JVM.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Encoding `ReportSource` | Derived from the methods' signatures | By hand: about twenty methods, twice, in an interface that was still growing. Java serialization: the child would choose the peer's classes. |
| Filters and accumulators | They stay in the child, and the peer calls back | Sending unfiltered pages: the cursor and the row limit would move into the child. The price is a round trip per entry, which was not measured. |
| Processes | A second pool, with separate permits for reports, the indexer and the formatter | The functions' processes: a report that exhausts the heap would cost them their compiled code. |
| Who decodes for a client | An own peer, one call per batch | A sandbox in each client: it needs Linux and the JAR. |
| Secrets in records | The client sends what it has learned | Decrypting at the peer would let any client of the member open any value. |
| An indexer that ends its process | The contract's history waits | Leaving the entry out: a timeout on a starved machine would give a wrong report. |
| A formatter that does | The batch stays undecoded | Waiting: one record would stop every event stream of the member. |

## Mistakes found before the first release

- An index batch can yield 64 MiB within the limits of each entry, far above one message. The child now returns a prefix.
- The formatter's calls first required a reader credential. A gateway's shared decoder may have none.
- Only a missing JAR counted as permanent. A peer whose sandbox cannot start would have stalled grain's events too.
- The formatter first had the reports' timeout of 30 s, which equalled the client's, so the client would never have seen the failure.
- Reports of installed contracts would have filled the four shared report threads.

Attestations still share one thread, so a JAR's slow check or report delays the proofs of other contracts.

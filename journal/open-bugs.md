# Open bugs without a test

The [README](../README.md#known-issues) lists the open bugs that have a test, and [open-leads](open-leads.md) the unconfirmed ones.
Testers, which are models, found these in 0.4.0 unless stated. "By reading" means that nobody has run the case.

## Load

These are a lack of speed. Benchmarks show them, mostly on separate machines, and the README lists the worst.

- After a power loss at peak, [refusals end 28 s after the start](../docs/reference/performance.md#outages-and-pauses).
- Cold nodes carry 40% of 0.3.0's rate, and are `ready` while they still delay operations by seconds.
- A history gets no CPU time during overload, and [catches up slowly](../docs/reference/performance.md#reports-at-peak).
- With 240 one-core peers at peak, [the slowest cannot keep up](reference-runs-0.5.md#240-one-core-peers-at-c411805a).
- On half a busy core, the scratch nodes of a warm-up take about 30 s to close after real load has begun.
- In 0.5.0, a client that lacks CPU refused after 10 to 21 s in three runs on an overloaded host, against 4 to 13 s with 0.4.0.

## Recovery

- A peer that returns with a discarded chain before the kept one has a new block [answers from it](bugs/peers-adopt-a-discarded-chain.md).
- With an encryption key lost for good, a new peer [takes no sibling's balances](known-bugs-status.md), so those accounts stay unavailable there. By reading.

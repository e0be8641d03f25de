# Open bugs without a test

The [README](../README.md#known-issues) lists the open bugs that have a test, and [open-leads](open-leads.md) the unconfirmed ones.
Testers, which are models, found these in 0.4.0 unless stated. "By reading" means that nobody has run the case.

## Ordering and peers


## Load

Most of these need separate machines at full size.

- On half a busy core, the scratch nodes of a warm-up take about 30 s to close after real load has begun.
- With 240 one-core peers at peak, [some fell behind for good](reference-runs-0.5.md#240-members-at-7e8d0423). The changes against that have not run at this size.
- After a power loss, orderers can limit a correct lane for some seconds.
- A history gets no CPU time during overload, so current reports time out until it has caught up.
- After a power loss at peak, [refusals end 30 s after the start](../docs/reference/performance.md#outages-and-pauses). The first commits come later than before the work on speed, on other machines; the cause is not isolated.
- The history's import after a snapshot at peak is fixed, but that run has not been repeated.
- Cold nodes carry 40% of 0.3.0's rate, and are `ready` while they still delay operations by seconds.
- In 0.5.0, a client that lacks CPU refused after 10 to 21 s in three runs on an overloaded host, against 4 to 13 s with 0.4.0.

## Contracts


## Gaps in the tests


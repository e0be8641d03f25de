# Delay is not overload

## Problem

The client's limit took any delay above 1 s for a queue. A network that was merely slow lost
[62% of its load](bugs/slow-commits-cause-refusals.md), and a short spike left [40% refused for good](bugs/refusals-outlast-latency-spike.md).

## A client that measures its base delay again

[Load control](../docs/reference/sdk-internals.md#load-control) describes it. These variants failed in `SharedValidatorModel`,
with 14 and 1,008 clients at 150% of the capacity, and in the SDK's simulated tests.

| Variant | Result |
|---|---|
| A client probes only if it has refused something in the last 500 ms | Refusals pause while the drained queue fills again. Those clients then admitted bursts during the others' probes, which found no shorter delay. The slowest commit rose to 14 s. Overload is now remembered for 5 s. |
| A probe's delay is compared with that at its start | At the onset of overload the queue still grows, so the probe missed it: 5.9 s. It is now compared with the peak during the probe. |
| One probe without a queue ends the refusals | Recovery after a gradual slowdown takes 5 s less, but on an overloaded slow network the slowest commit rose to 12.5 s. Two are needed. |
| A probe's own refusals do not count as overload | Clients dropped out of the probes: up to 17 s. |
| Any gap in a client's own completions is a stall | Clients with 12 operations a second have such gaps in overload, and their base delay followed the queue: 1 commit under 3 s in `TailLatencyTest`, where 500 are required. Requiring six missed completions gave 83. New blocks now count as progress too. |

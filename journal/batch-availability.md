# Batch availability and early batches

## Problem

Two faulty orderers had three correct ones acknowledge a batch, and withheld its certificate while those
three replaced their disks in turn. The certificate was then decided, nobody had the batch, and the chain
stopped for good. A withheld certificate also brought its old time into the block.

## Options

| Option | Verdict |
|---|---|
| Certificates expire by height, and a new disk fetches the unexpired batches again | Not built. Height stands still in an idle network, so everything rests on the refetch. Batches are unsigned and one holder must suffice, so a liar can add junk to each inventory, which the next new disk inherits. I found no bound that never truncates a correct inventory. |
| A certificate expires with its view | Not built. A faulty signer can always make it look old, so the worst case equals the next row. |
| Propose and vote only for batches on the own disk | Chosen. It needs no format change, and also protects networks under rules version 1. |

A certificate is now kept only beside its batch, so the lanes' budgets bound them and the eviction is gone.
In `OrderingLivenessTest`, the attack with 1,024 unorderable certificates gives a p99 of 160 ms and no refusal;
it was reported at 8 s and 21% before. Padded empty values write nothing, since they get no vote.

The cost: if faulty orderers withhold a batch from some voters and do not vote, each decision waits for a fetch.
A leader is therefore allowed three round trips instead of two for a forwarded batch.

## Early batches

Once voters hold every batch, the certificate proves nothing that the decision needs, and costs a round trip.
`PairSimulation` at 12,000 tx/s in simulated time, worst p99 of 7 seeds, seconds 1 to 4:

| Faults | Certified only | Early |
|---|---|---|
| None | 212 ms | 164 ms |
| Two withhold batches | 229 ms | 198 ms |
| The same; spread between orderers | 22 ms | 45 ms (worse) |

Acknowledgements of such lanes now wait for the next envelope. That changed no p99, and the spread by 5 ms.

Three things failed first.

- Victims of withholding fell 700 ms behind. I blamed the number of holders asked, and raising it did nothing.
  The victims asked for an undecided batch that the holders had already finalized, so nobody answered and the
  ranking marked every correct holder as silent. Holders now keep the last 128 final batches by descriptor.
- Early batches bypass the acknowledgements that enforce the allocation: a faulty leader ordered 22 MB/s of
  garbage. Voters that delayed their votes stopped that, but stalled all lanes until the timeout (p99 1.6 s). They
  now vote and replace the leader.
- Charging those batches to the lane afterwards stopped it completely for over 4 s.

`raft` has no early batches, because its followers do not check values.

## Block time

The time is in the value, and is checked when the vote is cast. A check on arrival would not do: a leader can
have a child buffered for minutes before it sends the parent.

A clock that resists steps was rejected, since it loses its anchor at a restart. The peers' clocks are the ones
that endorsers use, so a majority of organizations overrules the orderers. Recovery by a governed reset was
rejected too: it needs an operator while nothing commits. Time steps back by itself instead, but only by more
than twice the voters' tolerance, so that a faulty leader alone cannot cause it.

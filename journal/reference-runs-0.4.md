# Runs of rules version 4 on separate machines

## First cluster

**Question.** With confidential amounts, what limits a 2-core peer between 60,000 and 90,000 tx/s, where does an operation wait at 12,000 tx/s,
and what stalls when a site or every node loses power? One machine cannot say: 63 nodes need 126 cores, a shared host hides the network's CPU time,
which was 30% of a peer's, and the round trips decide the latency. The smallest cluster that answers it is the reference setup, since the number
of signers and the length of the delivery chains set those costs.

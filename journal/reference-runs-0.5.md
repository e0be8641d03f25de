# Runs of rules version 5 on separate machines

## Before the work on speed

**Question.** Where does the time go at 12,000 tx/s and at capacity with this release's bug fixes, and how many messages, system calls, fsyncs and signatures does each kind of node need?
Does the new load control still refuse operations when a site is lost, after a power loss, or on a bare quorum with a slow orderer? One machine cannot say: 63 nodes need 126 cores,
loopback hides the network's CPU time, and the round trips decide the latency. The number of signers and the length of the delivery chains set these costs, so the reference setup is the smallest cluster that answers it.

**Second question.** What fills the one core of a peer among 240 members? That depends on 240 endorsers and their connections, which do not fit on one machine.

## After it

**Question.** What did the changes gain against 0.4.0 on the same machines, and do the faults still refuse operations? The setup is the same, for the same reasons.

# A proof's export stayed with a dead peer

**Found by** a tester (a model) that saw `proof export` fail twice during faults. Another reproduced it on real processes.

**Symptom.** The own peer was killed during an export, while the member's second peer and all signers were ready. The command
timed out and blamed the signers: "peer trader1-peer1: io exception".

**Cause.** An own peer relays the requests to other organizations. A failure advanced only the signer's peer, never the relay.

**Fix.** After a failed relayed call, the reader asks the relay for its head, and moves to the next own peer if it does not answer.
Messages also omit Netty's native call and handler names. Without any own peer, the command still exits with 1.

**Tests.** `ScriptedNodeReaderTest.proofExportLeavesARelayThatFails`, `GrpcStreamTest`, `TransportTest`.

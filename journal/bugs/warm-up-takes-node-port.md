# A warm-up took the port of another node

**Found by** a tester, which is a model.

**Symptom.** A node with a port from 20000 to 32767 could fail to start while another process on the machine warmed up.

**Cause.** The scratch network chose free ports in that range, and the port of a stopped or starting node is free.

**Fix.** The kernel assigns its ports, from the ephemeral range. A bound socket that does not listen holds each one until the warm-up ends,
so no outgoing connection takes it first.

**Rejected.** Another loopback address still collides with a node that listens on 0.0.0.0.

**Test.** `ScratchNetworkTest.listensOnlyOnEphemeralPorts`.

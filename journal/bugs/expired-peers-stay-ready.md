# Two peers with expired certificates stayed ready one block behind

**Found by** a tester, which is a model, once on real processes. The cause is from reading, and a simulation shows its effect. With the fix, two real peers
were cut off 20 s after such an update, and returned after a renewal.

**Cause.** A server verifies a connection's certificate once per configuration. At an update, all nodes that had its block refused the two
peers. Those lacked the block, so they kept their connections to each other, and each counted the other's answers as contact with another member.

**Fix.** While a peer's own certificate is not acceptable, only blocks count as contact. It is cut off after 20 s without one, until the renewal.

**Rejected.** Ending connections at the expiry: certificates that were issued together would stop the whole network at once. Treating a refusal
as proof: one member could then end a peer's reads during an ordering outage.

**Cost.** In an idle network such a peer stops answering its open sessions. It accepted no new ones before either.

**Test.** `SynchronizerTest.peerWithAnExpiredCertificateIsNotReadyOnThePeersAnswersAlone`.

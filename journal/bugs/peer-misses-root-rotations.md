# A peer that missed the others' TLS root rotations never returned

**Found by** a tester (a model), on real processes. Also: after one update that added a root and retired the old one,
`member sync` activated nothing; and `bench` sent no load after a rotation.

**Cause.** The peer knew only the old roots, so it refused every server from which it could have learned the new ones.
`member sync` connected under the retired root. `bench` read blocks under the genesis configuration.

**Fix.** The old root signs the new one, and each certificate comes with the last 6 such signatures. They give nothing to a
verifier that has retired those roots. If `member sync` cannot connect, it tries a temporary certificate under each waiting root.
`bench` reads `updates.bin`.

**Limits.** A lost or offline root key signs nothing, and 0.2.0 made no such signatures; a node that reaches nobody then needs a
member's `updates.bin`. Until a cut-off peer stops answering, `member sync` gets the old configuration from it.

**Cost.** About 450 bytes per rotation in each handshake.

**Tests.** `MemberFilesTest.rotatedCertificatesAreValidForANodeThatMissedTheRotations`,
`TransportTest.successorsOfARootConnectButAClientsKeyCertifiesNobody`,
`MaintenanceTest.memberWorksAfterAnotherSubmitsTheReplacementOfItsLostRoot`.

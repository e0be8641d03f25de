# A revoked token works at a gateway of 0.3.0

Found by a tester, which is a model. During an upgrade, `token revoke` exited with 0, and the token still paid at a gateway of 0.3.0 on its own directory.

**Cause.** That release never looks up a revocation on the ledger, and peers serve it until rules version 4.

**Fix.** Under earlier rules the command still records the revocation, but exits with 3 and names the gateways that it cannot reach. The old gateway itself cannot be changed.

**Test.** `ActivationTest`.

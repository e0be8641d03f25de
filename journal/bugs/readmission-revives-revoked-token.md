# A readmission revives a revoked token

Found by a tester, which is a model. After its member had left and returned, a revoked token deposited at a gateway with its own copy of the directory.

**Cause.** The ledger keeps a revocation under the member's ID, and a readmission assigns a new one.

**Fix.** `tokens/organization-id` records the ID. A gateway's start and `token create` revoke all of the directory's tokens when it has risen. Peers index only the references of their present ID, so the earlier revocations cannot be looked up instead.

**Cost.** A returning member creates its tokens anew. A readmission from before this release is not noticed.

**A first version** always wrote the file. A second tester found that a gateway with `--config-dir` thus created its own `tokens/`, and did not start again. A gateway now binds only a real, existing directory.

**Test.** `AuthenticatorTest.tokensEndWithTheMembershipInWhichTheyWereCreated`.

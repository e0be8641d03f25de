# Small faults of identities and approvals

**Found** by testers, which are models, or by reading.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A cancellation over HTTP ignored `Min-Height`. | `LedgerClient.cancel` had no such option. | It has one. | `RevocationTest` |
| Declining a `superseded` request said that the operation had committed. | A cancellation has no arguments to compare with its reference's holder. | After a commit, the SDK reads the request again, and reports `REFERENCE_REUSED` for another operation. | `IdentityLimitsTest` |
| `token list` showed a token that was revoked elsewhere. | It read only its directory. | It asks the ledger, which takes 5 s if no peer answers. | `IdentityLimitsTest` |
| A declined operation read "the caller cancelled the reference". | The text assumed one identity. | It names both causes. | None; it is a constant. |
| `identity enroll --customer` denied a completed activation. | It trusted the directory's `updates.bin`. | It asks a peer first. | `ActivationTest` |
| `identity enroll` set amount limits that a members' own JAR of grain would not count. | Only the upgrade checked for such a JAR. | The command refuses them. | `LimitOptionsTest` |
| Under rules version 3, a raw enrollment could name a customer, which release 0.3.0 ignores. | Only the SDK refused it. | The member's peer refuses it. | `LimitCheckTest` |

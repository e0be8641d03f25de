# Small faults of approvals, sign-in and commands

**Found by** testers, which are models.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| After a key rotation, a repeat got a second request, or voided the first and its preview | A request's ID is keyed, and only the newest key was tried. | All keys are tried. | `LimitCheckTest.repeatAfterAKeyRotationFindsItsRequest` |
| `list_approvals` failed if a decided request's block was offline | It asked who had taken the reference, and needs only to know that it is taken. | It asks the index alone. | `LimitCheckTest.listOmitsARequestWhoseDecisionIsInAnOfflineBlock`, `CustomerReferencesTest` |
| A renewal without an ID token ended the session | Only ID tokens were read. | A signed access token serves. An opaque one cannot, since gateways keep no session. | `OpenIdProviderTest` |
| A gateway answered 400 if its only peer's clock was off | A refusal by all peers was taken as proof that the client's clock is wrong. The token check then also took it for a refusal of the request, and let reads pass. | It is `UNAVAILABLE`. A client with a wrong clock now waits for its retries. | `FaultyMemberTest.clockSkewAtAllPeersIsNoErrorOfTheRequest` |
| A signer's own exception held up the other identities of its bundle | Only `SignerException` was expected. | `SigningKey` wraps the others. | `SignerFaultTest.anyExceptionOfASignerRefusesOnlyItsOperations` |
| `bench` offered nothing once its member had no receipt | The arrival went to a holder for which no host acted. | A host without any receipt reports its share as refused. | `GeneratorTest.soleHostThatHasTransferredAllItsReceiptsReportsRefusals` |
| `identity enroll` accepted a misspelled role | Any text is a role, but only the organization's have an effect. | The command refuses others. | `BadInputTest.misspelledRoleIsRefused` |
| A report's unknown parameter exited with 1 | The peer's refusal was no usage error. | It exits with 2. | `ReportEventProofTest` |
| `state` printed nothing until its timeout at peers of 0.3.0 | It took a missing method for a passing failure. | It fails once every own peer has said so, and names the release. | `ScriptedNodeReaderTest.stateNamesTheReleaseIfNoPeerHasTheCall` |
| `status` exited with 0 for a cancelled reference, against the guide's table | That table is for `invoke`. | The guide says so. Scripts rely on the code, so it stays. | None |
| A read-only `--dir` was called a full disk | One text served all write errors. | It names `--config-dir`. | `FailureTextTest` |
| `config submit` listed every node that was ever removed | It compared all former nodes with the new configuration. | It compares those of the update's base. | `GovernanceTest` |
| `rotate-keys --tls-root` silently made a root that the old one had not signed | A key that is offline looks like a lost one, for which that is the remedy. | It says so before anybody signs. | `MaintenanceTest` |
| The guide's report at height 5 could be empty | A retry takes a block. | It derives the height from the purchase. | None; not rerun |

Two leads were outdated. `events --cursor-file` syncs a regular file before each cursor (`StandardOutput.awaitDelivery`).
`GET /v1/blocks/H` decodes only the transactions of its page (`BlockViewTest.decodesOnlyTheTransactionsThatAreRead`).

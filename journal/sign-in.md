# Company sign-in, shared revocations and the access log

**Problem.** Gateways knew only their own bearer tokens, a revocation reached only its own directory, and nothing recorded who had done what.

| Question | Rejected | Chosen |
|---|---|---|
| The console's session | A cookie: it needs a key that all gateways share, and a defense against forged requests. | The tab holds the provider's ID token, as it holds any other. A gateway only forwards the grant, since it has the client secret and the console's policy forbids other origins. |
| An unknown signing key | Fetch it during the request: authentication runs on an event loop, before the body is buffered. | Answer 503, and refresh in the background. A sign-in fetches it at once. |
| Roles from claims | Roles that a gateway adds: peers would not enforce them. | A rule selects an identity, which has the roles and limits. |
| Sharing a revocation | A list in the identity contract: a format change in peers, audit and replica, and nothing before the activation. Gossip between gateways: they do not know each other. | Cancel a reference. It is replicated, permanent, and works under rules version 3. |
| A list of revoked users | Its entries would be hashes of names, which rivals can guess. | Revoke the user's identity. |

**A token's ID** is a hash of a JWT's header and claims. A hash of the whole text would let a revoked token return with another encoding of its signature.

**Failing open or closed.** If a look-up always had to succeed, a member whose peers are still recovering their references could not read. If it never had to,
a restarted gateway would accept a revoked token until its first answer. So a token needs one answer per process, and afterwards the last one stands.

**Cost.** A token in use causes a look-up every 2 s, and one that was idle for 4 s waits for a round trip to its own peer.

Only `oidc-provider` was tried as a provider. Traces with OpenTelemetry are not built.

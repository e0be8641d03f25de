# A leaked TLS key could not be shut out

**Found by** testers (models), by reading.

| What happened | Cause | Fix |
|---|---|---|
| A removed node's key spoke for a new node with its name, also as an orderer. | A certificate named only the node. | It also names the signing key. One of 0.2.0 counts only while its name has had a single key. |
| A removed node's key remained a client of its organization, and could use up its byte quota. | Any certificate that names no node is a client's. | It has no organization, and gets only heights and configuration updates, from which the node learns of its removal. |
| A revoked application could do the same with its copy of `tls.pem`. | Orderers know no identities, and only a root could be retired. | `config propose revoke-certificate`. The list holds the hash of the public key: anyone can change an ECDSA signature, and so a certificate's hash. |
| A client kept using a server under a retired root. | Only servers checked a connection again. | Clients do too, and resume no TLS session. |
| The guide's `tar` restore brought back revoked tokens. | The loss includes the record of their revocation. | The guide's backup leaves out `tokens/`. |

**Cost.** `Organization` has a further field. A reconnection is a full handshake. A node of 0.2.0 that reuses a removed node's
name needs `member renew`. Applications share one `tls.pem`, so a revocation makes each of them need the renewed file.

**Tests.** The removed-node, revoked-key and retired-root cases of `TransportTest`.

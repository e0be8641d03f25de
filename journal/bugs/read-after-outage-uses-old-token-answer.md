# A read after an outage relied on the token's last look-up

**Found** by reading, by a model. While no peer answered, a gateway kept its last answer on a token, and each timeout renewed it for 4 s.
A peer that returned could serve a read before the look-up that showed the revocation.

**Cause.** A wait that timed out counted as an answer.

**Fix.** Queries, previews, ledger reads and governance steps now need a real answer of the last 4 s before their data leaves. Refusing at the request's arrival was rejected: it misses a read that
was already waiting, and would change the responses of transactions, whose token the peer checks.
An open stream kept sending events on its last answer, from the gateway's memory or from a peer that had returned. It now sends only checkpoints until a peer answers. Ending it instead would end every stream in every outage.

**Cost.** A look-up at the end of a read that took over 4 s.

**Test.** `RevocationTest`, `PausedStreamRevocationTest`.

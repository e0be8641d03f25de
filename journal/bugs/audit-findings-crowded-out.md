# One member crowded out the audit's findings

Found by a tester (a model). After 1,500 unsigned transactions of one member, no audit named another member's
damaged peer.

**Cause.** All findings shared one limit of 1,000.

**Fix.** The limit applies to each group: a peer, a member's signatures, its grain transactions, its
shortfalls, the initial state, the client history, and the chain. A finding is also printed as one line, since
a key with line breaks could forge `Audit passed.`

**Cost.** A report can hold 1,000 findings per group.

**Test.** `FaultyMemberAuditTest`.

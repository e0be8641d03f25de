# Atomic transactions and calls between contracts

## The problem

`/batch` could settle 60 of 100 receipts, and a member's own contract could neither read nor move grain's assets. Both need
several functions in one read/write set, so they should be one mechanism.

## Where the shared read/write set lives

An installed contract runs its simulation in a child process, and returns only the result.

| Option | Why not, or why |
|---|---|
| Keep the simulation in the peer, and proxy every context call | A round trip per `put`, against the goal of making installed contracts faster. |
| Keep a continuing simulation in the child | Pins a process to a transaction while the peer runs another contract, which can deadlock two workers. |
| Send the earlier result with each call | Quadratic for 100 settlements. |
| **Run each call as today, on an overlay, and merge its result in the peer** | The child stays stateless, and needs one callback. The merge reuses `KeyState`. |

None of the rejected ones was built. A seeded test compares 2,000 random atomic transactions with the same operations in sequence.

The merge shifts a later call's read bounds by the earlier deltas. The first idea, a delta of 0 with those bounds, would have turned a
conflict into a final `DELTA_OUT_OF_BOUNDS`.

## Formats

The operations are the arguments of a reserved function, after a directory. So request hashes, request tags, openings and secret argument
indexes work unchanged. The one new risk is that an installed contract names an index past its own arguments, and has another operation's
secret encrypted for readers of its choice. `CallCipher` refuses that.

Keys stay relative to their contract, and a trailer divides the key table into parts. A plain transaction keeps its bytes.

The first version recorded only which call changed which key. That was not enough for the audit: if one transaction issues a receipt and
transfers it, the value in between is gone, and three colluders could have dressed any violation as such a chain. A call now states its
*interim values*, so the audit checks every call by the rules of its function. They cost bytes only for keys that change twice, such as
a debit key, at 3 bytes per payment.

## Consent

| Option | Result |
|---|---|
| The called contract sees the original caller | Calling any contract would hand it all the caller's assets. |
| The descriptor lists what a function may call | Bounds the function, but neither the receipt nor the amount. |
| Standing mandates on the ledger | Could also spend the counterparty's assets, so a forward would settle in one step. Needs secret limits with changing readers. Not built. |
| **The caller signs each call that acts for it** | Exact, and the permit is just another entry of the directory, so it carries secret arguments too. |

An omitted argument of a permit first meant "the contract chooses". But a user who omits `currency` means dollars, so choosing needs an explicit `*`.

## Left open

A contended rejection of an atomic transaction at first got turns only if it failed at its first secret check; see [the fix](bugs/atomic-rejection-gets-no-turn.md). The record is valid without turns.

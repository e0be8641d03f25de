# What one member can still take from the others

A developer (a model) checked each remainder of [flooding lanes](flooding-lanes.md), [member budgets](member-budgets.md) and
[endorsement cost](endorsement-cost.md) for a way to stop another member. That found
[one](bugs/large-transactions-evade-the-throttle.md). The rows below are arguments from the code, without new runs.

| Remainder | Verdict |
|---|---|
| A member that uses all 7 `bft` orderers gets 1.4 times its quota. | Orderers cannot tell it from a correct member that uses five while two liars attribute their lanes to it. That one is owed a fifth at each. A share of 1/7 would let the liars take 2/7 of a correct member's quota. Exactness needs a member's signature on each bundle, which every orderer verifies. The throttle protects the peers at any quota. |
| Its own faulty orderer bypasses the quota. | The same lack of attribution. The lane's allocation bounds it, and falls to a fair share while the peers lag. |
| Its peers ignore the root window. | Speed. A bundle has at least one transaction and at most one signature for each peer, so the throttle bounds the verifications. |
| Accepts and response writes are charged to nobody. | Speed. Sockets and unsent bytes have budgets, and each response follows a request whose time is charged. Only a firewall can refuse a socket before its accept. |
| A limited lane adds 2.3 MB/s. | A seventh of what the quota allows any member. A lane needs some headroom, or a client's waste could close a correct one. Removing the orderer ends it. |
| A faulty orderer sends 80 MiB/s that are never ordered. | Speed. A lane's unordered batches have a fixed budget, and pruning removes those that a final block has passed. |
| A faulty leader gets f correct lanes limited. | Speed. They still carry 2,500 tx/s each, at least one correct lane has no such limit, and refused clients move. |

A member's transactions need no other member's endorser, so it can hold the peers at the throttle's lag of 600 ms. The
others' endorsements then get a small share of each peer, and some are refused. The throttle follows the majority, so
slower peers fall behind, as under any overload. Following a minority would let that minority slow all others.

# SDK: when to resubmit, whom to ask, and how much to admit

## Problem

An orderer can accept a bundle and drop it, so the client has to resubmit on a timeout. But the same
timeout fires when the network is merely slow, and then each copy takes capacity that is already
short. Peers and witnesses pose the same question. Up to the last section, figures are simulated time, from the
scripted peers and orderers of the `client` tests. They compare policies, not hardware.

## Resubmission

`OverloadTest` offers 5,000 tx/s for 20 s to a ledger that takes 2,000. `OrdererFaultTest` has a
censoring orderer at 200 tx/s.

| Option | Result |
|---|---|
| Timeout from the smoothed commit latency, at least 1 s | Failed under overload. Latency rose faster than the estimate, queued bundles were sent twice, and an operation at second 10 took 3,590 ms. |
| Plus: no copy while earlier bundles of that orderer commit and none has overtaken this one | The first operation over 3 s was now at the onset, with 3,018 ms. |
| Latency samples from resubmitted bundles too | Failed with a censor: its victims raised the timeout, and one operation took 4,637 ms. |
| Such samples only after 4 s in which every bundle was resubmitted | At most 2,100 ms with a censor, and no more copies on a network that always takes 1.4 s. Chosen. |

While no block arrives at all, one bundle per 250 ms is resubmitted. That tells a censor on an idle
network from a leader change, without doubling the backlog.

A wrong guess: that every verdict measures its orderer. With a watching peer that had stopped
committing, verdicts arrived 1 s late and the client left a healthy orderer. Verdicts that only a
status check finds are no longer samples.

Rotating the near orderers by organization ID put all of a site's organizations on one orderer,
because sites are assigned by ID too. The rotation now uses the organization's index at its site.

## Admission

The limit follows Little's law: above 1.5 s it is scaled towards 1.2 s, once per round trip. Time spent
waiting for other organizations is left out, and their `OVERLOADED` does not count, so a slow or lying
member cannot throttle operations that do not need it.

| The limit grows when its use is above | Slowest admitted operation |
|---|---|
| 50% | over 3,018 ms: it kept growing while the queue was building |
| 80% (chosen) | 2,724 ms; 1,874 ms after second 10 |

With the chosen policies, 43,578 operations committed, with 100 needless copies and no signature
spent on a refused one. From second 10 on, goodput was 1,996 tx/s. The initial limit of 4,096 is a
known weakness: a client whose share of the network is under 1,600 tx/s sees more than 3 s during the
first seconds of a sudden overload.

## Stragglers

These were chosen by arithmetic, not measured against each other.

| Option | Cost |
|---|---|
| Wait for every organization | One slow member delays everything. |
| Always execute stragglers again | An organization that is always slower than the wait never gets a commit. |
| Always submit stragglers later with the same endorsements | One late transaction of 250 stores 8 KB of bare hashes. |
| Submit later if bare hashes are at most 16 + 4 per transaction, else execute the group again by itself | At most 528 B + 132 B per transaction. Chosen. |

A bundle holds one endorsement per peer, so a replacement witness that is already in the bundle
cannot sign a second subset. Replacing a witness therefore costs a new round, once: after that the
organization ranks last.

A suspended peer is probed with a configuration request and not with live traffic. Otherwise a paused
peer would cost a hedge delay at every expiry of its suspension.

## What real nodes showed

These are single runs in real time: 4 organizations with 2 peers each and 3 `raft` orderers, on a
32-core machine that other work kept at a load average of 45 to 140. The simulation had missed both
faults, and now has a test for each.

| Fault | Cause | Before | After |
|---|---|---|---|
| First peer paused, second slow | With both suspended, the client chose the one whose failure was oldest: the paused one. It now chooses the one heard from last. | 1,302 ms, simulated | at most 900 ms, simulated |
| First peer paused, at 400 tx/s | The second peer gets its blocks from the first, so it failed once as `BEHIND`, and was never asked again. The request waited for the disconnect. | worst one-second p99: 6,111 ms | 1,067 ms |

With a paused follower orderer that figure was 2,516 ms, and 1,895 ms once a bundle that seems queued
was checked again after half a timeout.

One client with 4,000 operations open committed 9,700 `open_account` a second. Its event loop took 18
to 20 µs of CPU per transaction and its signing workers 14 to 16 µs. The loop would thus saturate near
50,000 tx/s, which is an extrapolation. Opening 1,000 clients for a network of 63 nodes took 11.4 s,
and 1.3 s once they shared the validated genesis.

# Formation and governance between rivals

## Problem

`cluster init` held every key. Nothing built a configuration update, and no membership change had
run with the real plugins. Nodes and clients knew only the genesis, so they could not find or
authenticate a network whose first nodes had been replaced.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who assembles the genesis | One founder, whose copy the others inspect; or everyone | Everyone, inside `genesis sign`. Nobody has to read a binary file, and it saves a command: four per member, the start included. |
| Opening balances | A file of raw records; a grain-specific table; contract calls run in memory | Calls. They cannot break a contract's invariants, and need no second encoder. They are run during assembly, because a state built earlier would hold wrong organization IDs after another founder is added. The cost is that the state must fit in the heap. |
| What a node checks at start | All founders' signatures; its own organization's | Its own, stored with its keys. A forged genesis lists forged admin keys, so signatures that travel with it prove nothing. `member join` checks all founders once. |
| Collecting approvals | One file passed from signer to signer; detached files | Detached, so that 14 members sign in parallel. |
| Finding the network later | Addresses and TLS roots in a settings file; the chain of signed updates | The chain, `updates.bin`, since it verifies against the genesis. Nodes use it for connections only. It proves approval, not ordering, so a node overwrites it when its own chain reaches that number. |
| Rotating a node's signing key | In place; by replacing the node | Replacement. In place, the node would have to change keys at exactly one height. |
| Losing the quorum | The rule on unchanged orderers alone; also probing them | Both. The rule accepts replacing a healthy orderer of three while another is down, after which the new one can never complete its rejoin. |

## What failed

- **A retired TLS root stopped a client for good.** A connection is checked again after each update,
  against the certificate of its handshake, and stayed open after being refused. The first fix,
  `ManagedChannel.enterIdle()`, was not enough: under both plugins the client's operations stayed
  unresolved for 120 s. The explanation that fits is that the new connection resumed the TLS
  session, and with it the old certificate. A refused channel is now replaced, with a new TLS context.
- **Closing Ratis blocked the event loop** for up to 1 s at each epoch change. It now closes on its own
  thread, and the old directory is deleted afterwards. From "in force" to "current" in the new epoch
  then took 70 to 170 ms (10 samples from the logs of two `raft` orderers, on 32 cores at a load
  average above 100). The old behavior was not timed again.
- **A new orderer ignored the only orderers that could supply blocks**, because it accepted messages
  from those of its stored chain alone. It now takes heights and blocks from the latest known ones.
- **A removed peer reported itself ready.**

## Through a gateway

| Question | Options | Choice |
|---|---|---|
| Who signs | Any `admin` token; the browser, with the key file; a new kind of token | The new token, valid for a day by default. Existing `admin` tokens can already spend, but that ends at their revocation; an approval of new keys or a successor would outlast it. Signing in the browser would give the key to scripts that the gateway serves. |
| Where proposals wait | On the ledger; at each gateway; in files | The files of the commands. A gateway stays without state, and a member with an offline key takes part. On the ledger, a proposal would need a working contract policy, which a failed member can break. |
| What it drafts | Every change; membership only | Membership. A successor's takeover generates keys and starts a peer, so it stays a command. The others can approve it in the console. |

## Open

The `disk_lost` marker is per epoch, so an orderer that has not yet entered a new epoch counts as
having lost its disk. An update together with real disk losses can therefore need a vouch. A marker
per orderer should help, but changes the rejoin rule, and has not been model-checked.

## Updates that a client gets from other organizations

A client without a reachable peer of its own accepted any approved update, also one that lost to another
or was withdrawn. Asking more than a third of the organizations would fail when most known peers are gone,
which is when the fallback is needed. The final header of the update's block proves its ordering from one
source. Peers read it from the block log. Snapshots cannot carry it, because their manifests must be
equal and copies of a header differ in their signatures.

# Upgrading one member at a time

## Problem

Releases 0.2.0 and 0.3.0 endorsed only under their own rules and grain version, so all members had to stop at once. When members
tried it one at a time, an upgraded bank could not transact although its health checks passed. A `config submit` that had failed
took effect a minute later, because one upgraded orderer kept the update until a quorum could order it.

## Running the previous contract

| Option | Verdict |
|---|---|
| Version checks in the grain source | Not built. Version 4 rewrites cash and loans, and endorsers of two releases must compute byte-equal results. |
| A copy of the version 3 source | Not built: about 7,000 duplicated lines that every refactoring could change. |
| The old JAR as an installed contract | Not built: it would run in a child process, and have no reports. |
| The old JAR in the peer's process, with a child-first class loader | Chosen. It adds 269 KB, and the contract API must stay binary compatible, as it must for installed JARs. |

Reports and effect checks also come from the old JAR, since a proof needs equal answers from peers of both releases. The indexer does
not. Switching it at the activation would rebuild every peer's index at the same moment; with the current one, any rebuild
happens member by member. `PreviousReleaseTest` checks that it keeps the old postings.

The two versions have separate classes, so a node's warm-up runs the one in force. All peers therefore start grain 4
uncompiled at the same block. That cost is not measured at a high rate.

## Refusing an activation

An update cannot be withdrawn from consensus, so a timeout at the orderers would not make a failed submit final. The check
runs in the submitter instead, before any orderer has the update. If the quorum is lost after it, the outcome is unknown, and the command now
says so with exit code 3. An application that calls `submitConfigurationUpdate` itself skips the check.

- The nodes that are left behind are part of the signed update, not of the proposal file, so a submitter cannot add one.
- A refused connection counts as stopped, and silence as possibly running. A peer that is still recovering has its port closed and
  counts as stopped; it gets a warning.
- A `raft` leader of 0.3.0 would hold the update back until the next election, and one refusal by a follower is final for the SDK.
  This follows from the code and was not tried. A running `raft` orderer therefore cannot be left behind. A `bft` orderer can.

## Telling a client that it is too old

Release 0.3.0 cannot be changed, so the peer has to produce an error that it prints. Clients now send their rules version in a header.

The first attempt refused each proposal with `INVALID_REQUEST`. A real 0.3.0 gateway then reported it for queries and
reports, but answered a transaction after 30 s with "no peer has answered": its SDK reads no outcome until it has the configuration
whose number is in the response. The refusal now carries the number of the last configuration that the client supports.
Status requests are still served, so endorsed transactions get their verdicts. Head requests are refused, which fails the gateway's `/readyz`.

Its `refreshConfiguration` still times out, with the cause only in a warning. Hiding the update would end that timeout,
but `config show` would then print a stale configuration as the current one.

## Measured

One run of each system test on 8 shared cores, with about 40 operations a second. Nothing was refused. Highest latency:

| Cluster | During the restarts | During the three updates |
|---|---|---|
| `raft`, 3 members with 2 peers each | 1.0 s | 1.2 s |
| `bft`, 4 members with 1 peer each, which is offline while it restarts | 6.4 s | 1.2 s |

A later `bft` run with one peer per member refused 2 of 615 reads as overload, when a peer returned after 9 s and got
the whole backlog. That is the peer's intended load shedding, and a member without a running peer is outside the promise, so
the test now has two peers per member and the same assertions. The old JAR was also loaded by the first request, which took 60 ms
of a worker; the peer now loads it at its start.

## Not done

`FixtureGenerator` failed in a checkout of 0.3.0 after about eight minutes, for a cause that was not found, so that release has no stored
fixture. The upgrade tests cover its node directories and backups for as long as it is the previous release.

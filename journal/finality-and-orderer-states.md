# One finality verifier, and explicit orderer states

**Finality.** Six classes counted a block's signers and senders, each against its own choice among three thresholds, and several bugs were a wrong choice.
`FinalityVerifier` now returns one of four ordered levels, and a caller names the level that its action needs.

| Action | Needs |
|---|---|
| Raise the known height, or the fork alarm | `FINAL_IF_CURRENT` |
| Halt, learn an update, or count a head from before a halt | `PROVEN` |
| Commit a block at a peer without other peers' word | `QUORUM` |

An orderer's rule for fetched blocks stays a method of its own. It counts peers as orderers, because all orderers may have lost their disks. Merging it with the peer's rule
would have changed one of the two. `TrustRule` also stays apart: it says whose word counts for results that no orderer signs.

**Orderer.** One enum for everything did not fit. Bundles are admitted across a change of epoch, and epochs change while the orderer stops. So there are two machines,
`EpochState` and `ServiceState`. A null epoch had meant three things, which are now `Pending`, `NotMember` and `Discarded`. The flags for a continuation and a vouch
excluded each other, and became `RejoinBasis`. No message or file changed.

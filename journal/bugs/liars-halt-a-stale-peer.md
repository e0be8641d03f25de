# Two liars of seven halted a peer that knew four orderers

**Found by** a tester, which is a model, twice on real processes.

**Symptom.** A peer was down while the network grew from 4 to 7 orderers. Two of the first four then showed it a conflicting header, and it halted.

**Cause.** f + 1 signatures of the latest *known* configuration counted as proof of a fork. [Blocks](liars-of-a-later-set-sign-headers.md)
had been given a margin for a later f, but proofs had not. `DiscardedChainFilter` had the same mistake: the two liars could show a header of a
discarded chain. So had `UpdateSelector`: under rules version 2 they could prove that an approved update had been ordered.

**Fix.** All three need the smallest quorum since the genesis, which no update's f may reach. Fewer raise only the alarm.

**Rejected.** A quorum of the latest configuration: after growth, 3 of 7 still prove a fork that began before it. Keeping f + 1 while the peer
is ready: the liars' answers can keep a cut-off peer ready.

**Regression.** A tester then found that a peer which had forked under 0.2.0, and was behind, no longer halted: the other chain's heads were too
high to conflict, and its blocks had f + 1 signatures. Such a block now proves the fork if other nodes have confirmed it.

**Cost.** A header of 0.2.0 has only f + 1 signatures. It halts a peer only once further orderers show it as their head, which counts like a
signature, or once commit hashes differ. Liars can still raise the alarm at a stale peer, and delay its readiness until it has the update.

**Test.** `SynchronizerTest.twoLiarsOfSevenCannotHaltAPeerThatKnowsFourOrderers` and the three after it, and
`UpdateSelectorTest.headerThatTheLiarsOfALargerSetCanSignNeedsAFurtherOrderer`. The tester's script is lost.

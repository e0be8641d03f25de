# A marker written in an ended epoch hid a vote of the next

**Found by** `rejoin-epochs.pml`, which a developer (a model) wrote for entry 3 of the project's records, after suspecting the case while reading the code.

**Symptom.** In the model, and then with real orderer cores in simulated time:

1. An update changes the holders of orderer X, as when a member joins. X votes in the new epoch, with its marker at an old holder A and a new one.
2. X is restored to the end of the old epoch, with its own peers, and A loses its marker.
3. The other old holders confirm that disk, which is right for the old epoch. X writes its marker to A before it has fetched the update.
4. X restarts and fetches the update. A now counts as a holder without a vote of the new epoch, so X vouches for itself there, and has forgotten its vote.

It was not shown on real processes. Step 3 needs an orderer that answers for the markers while no node supplies the update's block.

**Cause.** A holder's first marker must cover all earlier votes. A rejoin teaches only those of its own epoch.

**Fix.** That marker is provisional until its orderer is current, which shows that the epoch had not ended before the start. In a later epoch a
provisional marker counts as none, both at a start and when the holder applies the learned state.

My first fix withheld first markers from a self-vouched orderer until it was current, and changed no format. It held with one restored orderer. With two, the model refuted it:
X can also rejoin the ended epoch through the other orderers. Withholding on every path would keep a new network from starting.

| `rejoin-epochs.pml`, 3 orderers | Without provisional markers | With them |
|---|---|---|
| Old disks at one orderer, the same holders | holds | holds |
| The update replaces a holder | violated | holds |
| Old disks at two orderers | violated | holds, also with a fourth orderer that lies |

The model found nothing in the continuation, the query after a vouch, or an operator's vouch that outlasts an update. A run with old disks at
all three orderers did not finish in 700 s, nor one with three holders in 500 s. The set of orderers is constant in it. A tester (a model) noted that the run with a liar has the same
2,734,381 states as the one without, so it adds no evidence. The model also omits `hasMissedChange` and restored holders, and it resets `isCurrent` in each epoch, whereas the code never resets `isProvisional`.

**Cost.** If an orderer stops between such a write and its catch-up, and then misses an update, that holder abstains at its next start. A waiting orderer repeats
provisional writes every 100 ms, without fsyncs. The flag is a new field, and the first bit of a peer's marker file. Earlier files read as before.

**Tests.** `ProvisionalMarkerTest`, `MarkerFileTest.firstMarkerStaysProvisionalUntilItsOrdererHasCaughtUp`.

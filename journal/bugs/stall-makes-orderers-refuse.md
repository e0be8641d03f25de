# Orderers refused bundles during and after a stall

**Found by.** A reviewer, which is a model, from reading. The simulation of [slow orderers](../slow-orderers.md) confirmed it.

**Symptom.** While one orderer of a bare quorum was paused for 5 s, the others refused nearly every bundle, and sent it all their batches again. The clients tried
each orderer in turn. Afterwards the peers' lag could start the throttle, although they were working the backlog off.

**Cause.** The limits of 400 ms on a bundle's wait, 400 ms on an acknowledgement and 800 ms on the peers' lag took any wait for a queue, or for a loss. So did the
lanes' fair share, which a constant delay of 500 ms to the peers kept on the busiest lanes.

**Fix.** The time of a [stall](../../docs/reference/ordering.md#stalls) is left out. A batch goes again only as a probe, or if a later one was acknowledged.
Followers neither verify nor forward the certificate of a proposed batch. The fair share learns a constant lag.

**Cost.** Overload that begins with a stall is refused later, by up to that stall's length. A lost batch can take one more round trip.

**Test.** `StallAtPeakTest`: the `refusesNothing` cases, `slowVotesCauseNoForwardingOrVerification` and `constantDelayToThePeersLimitsNoLane`.

# The rejoin rule

## Problem

An orderer that restarts from an old or empty disk has forgotten votes and acknowledgements. Ratis
does not guard against that, and the orderer cannot detect it alone. The starting design was: ask
for the highest term v, fence up to v+1, take part from v+2, and under Raft let nobody vote in term T
before a quorum has fsynced T-1.

## What the models showed

spin 6.5.2, exhaustive search. "Violated" gives the states visited before the counterexample.

| Model | Variant | Result | States |
|---|---|---|---|
| crash, n=5, one old disk, 2 terms | the rule | holds | 223,247 |
| | no fence | violated | 232,424 |
| | learned log end ignored | violated | 83,488 |
| the same, 3 terms | the rule | holds | 16,474,683 |
| crash, n=5, two old disks, 2 terms | the rule | holds | 14,151,069 |
| | rejoining answers count | violated | 4,744,914 |
| crash, n=3, two empty disks, 3 terms | the rule | holds | 259,736 |
| | no `disk_lost` marker | violated | 13,578 |
| terms, n=5, 3 terms, one orderer restarts at will | the rule | holds | 70,531 |
| | no pre-vote | violated | 10,192 |
| | no raise round | violated | 18,182 |
| | fence at v | violated | 2,482 |
| terms, two orderers restart at will | the rule | holds | 17,819,318 |
| Byzantine, n=4, one restart, 3 views | the rule | holds | 1,277,680 |
| | no fence | violated | 566,592 |
| | learned lock ignored | violated | 461,831 |
| | f fewer answers | violated | 139,731 |

The crash model needs n=5 to show the missing fence. With n=3 the leader is always among the
responders, and its log shows the entry whose acknowledgement is in flight.

With the rule switched off in the `raft` plugin, the conformance scenario for old and empty disks
fails in both variants, and reports a fork.

## Changes to the starting design

- **A raise round.** Implemented as a term, the fence itself creates v+1 without a quorum holding v.
  Two interrupted rejoins then put a term on one orderer that a later query can miss by two, so the
  next fence is too low. The model shows the too-low fence; the double vote that could follow is
  argued on paper. One more round trip restores "T exists only after a quorum held T-1". The other
  option was a fence number apart from the term, in a file of its own, with a wasted election in the
  fenced term.
- **An orderer counts as established only once its log holds the learned end.** The other option was
  to store the learned end and pass it on in answers. But that end can be an uncommitted entry whose
  only holder dies, and passing it on could stop every vote for good. Now it is never passed on, and
  an orderer that hears no leader for 5 s asks again.
- **No fence file under Raft.** A fence never exceeds the durable term, so each start fences its own
  term.
- **Epochs.** "It took part in the previous epoch without restarting" looks sufficient for skipping
  the rule and is not. An orderer votes in e+1, is restored to a disk from e, rejoins e among
  orderers that lag, and enters e+1 a second time. When one of seven orderers is replaced, a quorum of
  e+1 leaves four old members that can all still be in e. The test now is whether the entry that ends
  e was first proposed above the own fence. That is argued on paper and tested, not modeled.

Not tried: tagging every message with a vector of incarnations, which would avoid the election at
each restart but not the waiting.

## What failed

The first models had the query, the fence and the log in one state space. With two restarts at n=5
they passed 25 million states in 200 s without ending, and without reaching the counterexamples of
two mutations. Splitting the term arithmetic from the log made all of them finish. The Byzantine
model came down from more than 3 million states by forgetting which quorum signed a certificate, and
by cutting off restarts that cannot complete within the last view.

# Restarts without an operator or a new leader

## Problem

After a power loss, one absent orderer stopped everything until operators vouched. And each return of an orderer
cost two view changes.

## Evidence that a disk is current

| Option | Verdict |
|---|---|
| Markers written every 100 ms, off the critical path | Rejected on paper: a copy from the last interval passes, and has forgotten votes. |
| A counter file beside the plugin's state | A second fsync, and a copy of a live directory can pair a new counter with an old log. |
| The plugin's own view and position as the marker | Chosen. `PREPARE` waits only for the view's marker, so a decision waits for one write. An empty directory of a new epoch also covers the markers of the old one. |

The hard part is an outage of the peers. Let X vote without markers beside C, D and two liars while A and B are
down, and then return from an old disk beside A, B and the liars. Nobody correct can tell. So either X does not
vote in that state, or its old disk counts against f. The first choice halts the default test cluster when one
orderer and one peer fail, which it used to survive. Organizations with several peers get the first choice, and
those with one the second; under `raft` these need more answers at the restart instead.
[Markers at other organizations](foreign-markers.md) later removed most of that halt.

An orderer that suspends its markers while the network is losing power cannot vouch for itself afterwards. It
therefore waits 2 s instead of 400 ms while it hears no peer at all. Peers that fail more than 2 s before the
orderers, with votes in flight, still leave a network that needs all orderers or an operator.

## Keeping the leader

Numbering views so that a fence keeps the leader does not work: the orderer may have acted in either successor
view. Under `bft` it waits instead until one window above the highest lock is decided. That needs proof that the
next view has no certificate. The first version forgot that such an orderer has also forgotten its own wish, so it
now abstains for that view, and the third restart within one view changes the leader. `raft` got
[its own rule](leader-replacement.md) later.

## Models

spin, exhaustive. Written and run before the code; four of the "holds" runs first hit the search depth limit, and
were completed afterwards. They check safety of the rules, not the code.

| Model | Variant | Result | States |
|---|---|---|---|
| markers | 7 orderers, 2 liars, 2 peers | holds | 1,541,341 |
| | each of five mutations | violated | 12,419 to 396,938 |
| | 4 orderers, 1 liar, 4 peers | holds | 21,908,045 |
| | `raft`, 3 orderers, 2 peers | holds | 674,080 |
| | `raft`, 7 orderers, 1 peer | holds | 1,838,059 |
| | `bft`, 1 peer, 1 liar | holds | 382,483 |
| | `bft`, 1 peer, 2 liars | violated, as above | 24,239 |
| same view | 4 orderers, window 2 | holds | 8,620,425 |
| | a shorter wait; wishes ignored; a forgotten wish | violated | 7; 1,926; 105,862 |

The last mutation held at first, because the bounds allowed only one return.

A review found a gap between the two models. A rejoining process sends wishes without markers, so a copy from
before that process could vouch for itself and then deny a wish. A vouched replica now denies none. The cost: after
an unattended restart, returns change the leader until five other orderers have rejoined by the rule.

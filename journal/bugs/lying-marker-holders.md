# Lying marker holders

Two faults, from a lead of a tester (a model).

## One denied a marker

With one liar among four `bft` members, a restored orderer vouched for itself and decided a second value in the simulator.

**Cause.** An orderer whose only peer was down voted once the rest of a bare quorum held its marker. That set can share only
the liar with the orderers that a later start hears. The manual counted such a disk against f.

**Fix.** One peer gets the same counts as several.

**Cost.** With f orderers and its only peer down, an orderer needs 2f + 1 foreign peers, or a vouch. Among four members, ordering now stops
without one whole member and another's peer. In `RestartTest`, a second orderer therefore needs the vouch.

**Test.** `MarkerHolderScenarioTest.memberThatDeniesMarkersHidesNoVoteOfAnOrdererWithOnePeer`.

## One invented a marker

A tester overwrote one peer's marker files. A rival's intact orderer then reported `old_disk`, and refused the vouch.

**Cause.** Any later marker counted.

**Fix.** Markers carry an HMAC tag. One without a valid tag counts only from the own organization, or from two members and more than f.
That threshold alone would have accepted false vouches that a single correct holder refutes. The refusal names the holders.

**Cost.** Two HMACs per request, and 8 more bytes in a peer's marker file. Files of 0.2.0 stay readable.

**Tests.** `MarkerHolderScenarioTest` (`memberThatInvents*`, `oneForeignHolder*`), `MarkerFileTest`.

# An import checked its rows against a lagging peer

**Found by** a tester (a model), as an untried lead. On real processes, one of two own peers was cut off and missed a site's registration.
One of five dry runs then refused a correct file: "'boone' must be one of [ames]".

With a missed, conflicting ticket instead, all six dry runs reported the conflict. By reading, a client's queries alternate between its peers, so it
has the higher height by then; with more lagging peers it need not. The contract accepts a ticket once in any case.

**Cause.** A new client has height 0, and the import's reads had no lower bound.

**Fix.** The import first asks all own peers for their heads, and reads at the highest. If only lagging peers answer, it still reads their state, like any query.

**Cost.** One round of head requests: up to 3 s with a silent peer.

**Test.** `ScriptedNodeReaderTest.importStartsAtTheHighestOwnPeer`, which failed before.
In the real case, five of five dry runs now pass.

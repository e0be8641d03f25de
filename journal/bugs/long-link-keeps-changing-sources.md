# A peer on a long link kept changing its source

**Found by** a tester, which is a model, on real processes. It was new since 0.4.0.

**Symptom.** After a pause of its source for 1 s, a peer with a round trip of 0.3 s committed nothing for 8 to 10 s, and one with 1.2 s for up to 42 s.

**Cause.** Two constants assumed a short link. A left connection [was closed](large-block-stalls-slow-link.md) unless it answered within 250 ms, so each change needed a handshake. A new source had 300 ms for that, and was left before its first byte.

**Fix.** Both, and a probe's wait for its first bytes, now grow with the shortest of the last four round trips. A connection whose handshake is still running is kept. The allowance is at most that of the node that would replace the source, so a source cannot buy time with slow answers.

**Cost.** With round trips above 75 ms to both nodes, a new source that withholds blocks is left after four of them.

**Test.** `SourceSelectorTest.newSourceGetsTheTimeToConnectThatItsReplacementWouldNeed`. The drain's timeout has only the tester's script.

**Result.** One run of the tester's script, on busy cores: at most 2.2 s with a round trip of 0.3 s, and 2.0 s with 0.6 s. **With 1.2 s, it still stalled for 42 s**, and handshakes ended after 6 s without an answer. That cause is not isolated, and may be the script's proxy.

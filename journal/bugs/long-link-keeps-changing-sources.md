# A peer on a long link kept changing its source

**Found by** a tester, which is a model, on real processes. It was new since 0.4.0.

**Symptom.** After a pause of its source for 1 s, a peer with a round trip of 0.3 s committed nothing for 8 to 10 s, and one with 1.2 s for up to 42 s.

**Cause.** Two constants assumed a short link. A left connection [was closed](large-block-stalls-slow-link.md) unless it answered within 250 ms, so each change needed a handshake. A new source had 300 ms for that, and was left before its first byte.

**Fix.** Both, and a probe's wait for its first bytes, now grow with the shortest of the last four round trips. A connection whose handshake is still running is kept. The allowance is at most that of the node that would replace the source, so a source cannot buy time with slow answers.

**Cost.** With round trips above 75 ms to both nodes, a new source that withholds blocks is left after four of them.

**Test.** `SourceSelectorTest.newSourceGetsTheTimeToConnectThatItsReplacementWouldNeed`. The drain's timeout has only the tester's script.

**Result.** One run of the tester's script, on busy cores: at most 2.2 s with a round trip of 0.3 s, and 2.0 s with 0.6 s. With 1.2 s, it still stalled for 42 s, and handshakes ended after 6 s without an answer.

**That stall was the proxy's.** With the shared proxy of the reproductions, it recurred, and a peer without any delay stalled at the same height with the same errors.
For each new connection, that proxy reads the machine's socket table in its event loop, which took 0.16 s on average in a later run. Probably the reconnections then kept it saturated.
A new proxy that only the slow peer uses, and that also delays TCP's handshake, showed no such stall in 11 pauses.

**A second cause** did show there. One second after a change for lag, the peer returned to a preferred node, before the new source's first byte, and paid for another handshake.
That second now grows by the same allowance. `SourceSelectorTest.voluntaryReturnWaitsUntilTheLeadingNodeCanHaveConnected` tests it.

| Round trip of 1.2 s, one run each | Longest time without a commit after each of four pauses of 2 s |
|---|---|
| Before | 9.1, 5.8, 1.1 and 4.8 s |
| After | 4.8, 4.5, 4.8 and 4.2 s, with one change for lag each |

A new connection takes four round trips, or 4.8 s: TCP, TLS, the settings of HTTP/2 and the request. Just after a link has become long, old samples of the round trip still cause needless changes; one such stall took 8.4 s before this fix.

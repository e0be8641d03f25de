# Restored orderers could not hear a member that joined after their backup

**Found by** a model, by reading the [fix for added peers](restored-orderers-ignore-added-peer.md).

**Symptom.** The orderers and their `updates.bin` return to before an admission. The new member's peer runs and has the later blocks, but the orderers replace them.

**Cause.** Its announcement needs a connection, and TLS refuses an unknown member.

**Fix.** A header needs no authenticated sender. While an orderer refuses it, such a peer makes a handshake each second with a self-signed certificate that contains its head and the headers of the last 15 updates.
The orderer refuses the certificate, and checks the headers against the orderers' keys that it knows. It then waits like for any peer's head, also after a vouch, and its log names the remedy: a current `updates.bin`.

A tester, which is a model, then forked it on real processes. A vouch drops the known heads, and the wait for unknown peers counted from the process's start, so the orderers could vote before the next handshake.
The status also advised that vouch. Now a dropped head gets 5 s to return, and the status is `peer_blocks` while one is known (`vouchGivesANonMemberTimeToShowItsHeaderAgain`).
The tester's case, with the peer paused for 3 s, then waited in 4 of 4 rounds.

A second tester forked it with an orderer whose restored certificate was of a retired root: the peer ended the handshake before it sent the headers. For this handshake alone, it now also accepts
a certificate that an earlier configuration did (`headersArePresentedToANodeWithACertificateOfARetiredRoot`). The holder of such a key can so learn those headers. An expired certificate is still refused.

| Rejected | Why |
|---|---|
| Admit unknown certificates to the announcement call | Breaks the promise that a non-member cannot connect. |
| Put the updates into the certificate | One update can exceed a handshake message. |
| Make the handshake whenever the orderer does not answer | My first version. By reading, hundreds of peers would have kept a slow orderer, or one of 0.4.0, busy with handshakes. |
| A message before TLS | Shows the headers to the network. |

**Cost.** Anyone can make an orderer that has not caught up verify 16 headers every 50 ms, and can crowd out the real ones. An orderer that knows no signer of the head and is over 15 updates behind learns nothing.

**Tests.** `LaterMemberRestoreTest` on real processes, `TransportTest.serverGetsTheHeadersOfANonMember*`, and `AddedPeerRestoreScenarioTest` (`*FromANonMember*`).

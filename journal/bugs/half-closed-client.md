# A half-closed client got no response

**Found by** a tester (a model), who also saw an h2c upgrade lose the response of the pipelined request before it.

**Cause.** Netty closes a connection at the end of its input, and upgrades it whatever is still unanswered.

**Fix.** An HTTP/1.1 connection stays open until its complete requests are answered. A client that has left looks the same, and in an outage
those would take all connections, so each event loop keeps at most 1/32 of the limit. An upgrade behind an open request is ignored.

**Large responses.** After the end of the input, Netty 4.2.21 fails to change a socket's epoll events, with `ENOENT`. The gateway no longer reads
then. But a write that must wait for the client failed too, and the response was truncated: a real gateway sent 274,432 of 2,105,191 bytes.
Its framing shows that. By its bytecode, `EpollIoHandler` deletes a socket without events from the epoll set, but still counts it as added.
`HalfClosureIoHandler` submits `EPOLLET` instead of `NONE`. The socket stays in the set, and a hangup is reported only once.

**Cost.** A departed client's event stream ends up to one checkpoint later.

**Tests.** `ConnectionLimitsTest`; `halfClosedClientGetsResponsesThatExceedTheSocketBuffers` failed without that handler.

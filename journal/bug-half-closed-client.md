# A half-closed client got no response

**Found by** a tester (a model), who also saw an h2c upgrade lose the response of the pipelined request before it.

**Cause.** Netty closes a connection at the end of its input, and upgrades it whatever is still unanswered.

**Fix.** An HTTP/1.1 connection stays open until its complete requests are answered. A client that has left looks the same, and in an outage
those would take all connections, so each event loop keeps at most 1/32 of the limit. An upgrade behind an open request is ignored.

**Open.** After the end of the input, Netty 4.2.21 fails to change a socket's epoll events, with `ENOENT`. The gateway no longer reads
then. But a write that must wait for the client fails too, and the response is truncated: a real gateway sent 274,432 of 2,105,191 bytes.
Its framing shows that. By its bytecode, `EpollIoHandler` deletes a socket without events from the epoll set, but still counts it as added.
An `IoHandler` that submits `EPOLLET` instead of `NONE` should avoid that, and was not tried.

**Cost.** A departed client's event stream ends up to one checkpoint later.

**Tests.** `ConnectionLimitsTest`; `halfClosedClientGetsResponsesThatExceedTheSocketBuffers` is expected to fail.

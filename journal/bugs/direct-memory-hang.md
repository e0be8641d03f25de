# Exhausted direct memory hung the network threads

**Found by** a tester (a model), as a gateway that stayed hung after its [slow consumers](slow-event-consumers.md) had left.
Peers and orderers use the same transport.

**Cause.** When TLS fails to allocate, HTTP/2 reports the error by writing through TLS, which fails again. Each level of that
recursion sleeps in the JVM, and the connections that hold the memory are never closed.

**Fix.** `AllocationFailureHandler` sits between TLS and HTTP/2 on every connection of the transport, and closes the socket.

The streams no longer exhaust direct memory by default, so we forced it, with a heap of 4 GiB and `MaxDirectMemorySize=128m`, one run each.
Without the handler the gateway was still hung 69 s after the consumers had left, with 216 `onError` frames. With it, it answered after 6 s.
With only 32 MiB, some requests kept failing in 4 of 4 runs; we guess that Netty's pools alone take that much.

**Cost.** The connection that fails is the one that allocates next, not the one that holds the most.

**Test.** `AllocationFailureHandlerTest` covers the handler, but exhausts no memory.

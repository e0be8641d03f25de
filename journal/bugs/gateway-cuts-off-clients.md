# The gateway closed the connections of correct clients

**Found by** a tester (a model): a download of 2.2 MB at 37 kB/s ended after 35 s; 201 cancelled downloads gave GOAWAY; of 1,000
pipelined requests, 47 were answered.

**Cause.** Only the end of a whole response counted as progress. Netty's defaults allow a server 200 resets in 30 s, and 128 pipelined
requests. By reading, the limit of unsent bytes was also divided among the event loops, so that a quarter of it closed a connection.

**Fix.** Responses are written in pieces of 16 KiB, and the kernel queues at most 256 KiB unsent. Resets count as unsent bytes instead.
Pipelined input waits undecoded; raising Netty's limit would have queued thousands of decoded requests per connection. The loops share
the unsent limit. The first version still closed the connection right after the last byte, because the idle time ran during the download.

**Cost.** More, smaller writes for large responses.

**Test.** `ConnectionLimitsTest`.

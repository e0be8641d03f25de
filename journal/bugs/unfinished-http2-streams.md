# Requests without a token exhausted the gateway's heap

**Found by** a tester (a model): 16,000 HTTP/2 requests per connection, without a token and without END_STREAM, ended a gateway
with 256 MiB at the 29th connection.

**Cause.** A refused request was charged to nothing, and its stream stayed open until the client ended it.

**Fix.** Each event loop keeps at most 1,024 answered streams open, for 30 s, and resets further ones. It does not reset all of
them, because a client that is still uploading could lose the response. Reading found the same mistake in these places:

- Refusals waited uncharged in the write queue. `InputGate` now stops decoding while that queue is long.
- Frames that Netty answers by itself, such as PING, count as unsent bytes. That limit is checked after each write, not each 1,024.
- Unfinished requests for `/healthz` could fill the request budget. Public requests now run at their headers, within a quarter of it.
- Large headers are charged, a call has at most 64 arguments, and concurrent requests for `/metrics` share a scrape.
- The limit of connections follows the heap.

**Cost.** Input reaches the codecs in slices of 1 KiB. A heap below 1 GiB allows fewer than 8,192 connections.

**Test.** `ConnectionLimitsTest`.

# One member's responses stopped another's gateway

**Found by** a tester (a model).

**Symptom.** A refusal of 16 MB exhausted the heap. Notifications with colliding IDs blocked the event loop. A header of
one byte made `/v1/network` fail.

**Cause.** The message was copied for each operation. `Hash` had no order, so a hash map searched all colliding keys.
Responses queued for the event loop without a bound. A decoding error escaped.

**Fix.** Each connection limits the size of a response, truncates messages and notifications on the network thread, and
stops reading while 256 KiB wait. `Hash` is `Comparable`, which protects every map of IDs. Early turns are kept per
organization. A malformed head counts as no answer.

**Cost.** Messages end after 2,500 characters. A peer sends about 2 MiB of configuration updates per response.

**Tests.** `ForeignResponseTest`, `ScriptedNodeReaderTest`.

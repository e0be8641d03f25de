# A long refusal became a timeout

**Found by** a tester (a model): a report with an unknown argument of 1,500 Cyrillic letters was retried until "timed out: http2 exception".

**Cause.** The peer repeated the name in the gRPC status, which percent-encoding took past the client's limit of 8 KiB for trailers.

**Fix.** Every server shortens a description of over 2,000 bytes to its start and its end.

**Cost.** The middle of such a message.

**Test.** `TransportTest.refusalWithALongDescriptionKeepsItsCode`.

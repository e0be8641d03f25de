# An atomic transaction could exhaust its peer's heap

**Found** by a tester, which is a model. 100 operations of an installed function that returns 3 MiB, in a request of 20 KiB, stopped both peers of the member.

**Cause.** Each call was limited alone. The peer retained all their outputs, and compared the size with `max_transaction_bytes` only after the encoding.

**Fix.** `OutputMeter` adds up a lower bound of the result's size after each call: return values, events, writes, deltas, ranges, payments and nested arguments. It refuses nothing that would have fitted, so it needs no activation.
Three other things grew with the number of calls. A completed call no longer retains its reads or its secret steps, and a transaction's reads stop at the read budget instead of at the end of the call.

**Test.** `SecretEndorsementTest.atomicTransactionStopsOnceItsOutputsExceedTheLimit` and `atomicTransactionCanFillTheLimit`.

**Cost.** One pass over each call's keys. The rejection of an oversized atomic transaction has another message, which names an operation.

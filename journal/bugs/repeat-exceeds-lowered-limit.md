# A lowered limit made the repeat of a committed request invalid

**Found by** a tester (a model). A receipt with a 6,000-byte memo committed. After `max_transaction_bytes=4096`, its repeat got 400.

**Cause.** The SDK and the endorser checked the size before the reference.

**Fix.** A proposal with a reference reaches the look-up of its holder if it fits the highest limit of any configuration so far.
Without a holder, the endorser then applies the current limit. Validation is unchanged.

**Cost.** Such a request is refused by the peer instead of the SDK. A limit of rules version 1 or 2 counts only up to half
the size of a bundle.

**Test.** `LoweredLimitTest`.

# `InterruptedExchangeTest` failed now and then

**Found by** CI: the call of the case `catch_overflow` succeeded, where the test expected a failure.

**Cause.** The test was wrong. Its contract read a key in every frame of a recursion and caught the overflow, and the test
assumed that the overflow interrupts the exchange with the peer. Which frame is the deepest depends on what the JIT has compiled.
In 2 of 250 runs the overflow came in `String.getBytes`, before the first byte of the request. Both streams were then in step,
so the function's result and the reuse of its process were correct.

**Fix.** The contract overflows without reading, and then retries one read with one more frame of free stack each time, until the overflow
falls inside the exchange. The assertions are unchanged.

**Test.** The new case passed 750 of 750 runs on a busy machine, and fails if `ContractHost` omits its exit after an interrupted read.

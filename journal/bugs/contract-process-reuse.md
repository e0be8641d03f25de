# A later call ran as another organization after a stack overflow

**Found by** two testers (models). A recursive query of an installed contract overflowed its stack inside
`context.get`. Later calls failed, and one ran with another caller, debited that organization, and committed.

**Cause.** The error left the response to a read in the pipe. The child reported an ordinary failure, the peer kept
it, and the child parsed the leftover bytes as the start of the next invocation, whatever their message kind.

**Fix.** Each call has its own `CallStateReader`, which knows whether an exchange is incomplete. If one is at the
call's end, the child exits, also when the function caught the error. The reader serializes threads, and refuses
reads after its call. The peer keeps a child only after it has read the call's last message in full, and not after
any `Error`, which can also leave a class uninitialized. The child exits at an unexpected message kind.

Replacing the child only after an uncaught `Error` would have missed a function that catches it.

**Cost.** A call that ends in an `Error` now costs a new JVM.

**Test.** `InterruptedExchangeTest`.

# gRPC logged the reader credential

**Found by** a tester, which is a model. An application with Logback and no configuration logged `wuhollow-signature-bin` and 64 bytes of each message.

**Cause.** gRPC's Netty transport logs every HTTP/2 frame at DEBUG, which is Logback's default level, and has no option against that.

**Fix.** The transport wraps Netty's logger factory, and disables the two frame loggers on its own event loops. Disabling them for the process would also silence the application's own connections.
Moving the credential out of the headers would leave the messages.

**Cost.** A proxy call for each frame. An application that has set a factory of its own class, or sets one later, is not covered.

**Test.** `TransportTest.framesAreNotLoggedAtTheDebugLevel`.

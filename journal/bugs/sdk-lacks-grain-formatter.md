# An application with only the SDK decoded no grain record

**Found by** a tester, which is a model.

**Symptom.** With only `wuhollow-client`, every grain `record` was null, and party filters passed all blocks without an event. The application also got two versions of Netty.

**Cause.** The SDK looks for a bundled contract's formatter on the class path, and did not depend on grain. The guide's program worked because it uses all of the command's libraries.
Maven applies managed versions to no transitive dependency of another project.

**Fix.** The SDK depends on grain at run time, and searches its own class loader instead of the thread's. Grain is therefore compiled for Java 21, as the SDK is;
the dependency alone would have broken applications on that version. The transport names each Netty module.

**Cost.** One more JAR for applications. Grain's code cannot use unnamed variables.

**Test.** `SdkDependenciesTest`.

# A PKCS #11 token that returns stays unusable

Found by a tester, which is a model. After SoftHSM's directory was away for one request, the gateway could not sign until its restart. With the token absent at its start, it answered 500.

**Cause.** Such modules read their tokens only in `C_Initialize`. The gateway wrapped the failure to load a key in an unchecked exception.

**Fix.** After a failure, `LoadedModule` finalizes and initializes the module, at most every 2 s, and under a lock that excludes all calls. A key that cannot be loaded gives 503.

**Test.** `DeviceKeyTest.signerWorksAgainAfterItsDeviceHasReturned`, and `AuthenticatorTest.absentSigningDeviceMakesItsIdentityUnavailable`.

# Slow contract calls outlasted their request

**Found by** a developer (a model), by reading.

**Symptom.** Suspected: the response to a request with several blocking calls comes after the SDK has given it up, at
every repeat.

**Cause.** A request could wait 3 s and then start calls for 5 s, and the last could take 5 s. The SDK waits 10 s.

**Fix.** No call starts later than 4 s after the request's arrival. The others get `UNAVAILABLE`, which the SDK retries.

**Cost.** A request executes for at most 4 s plus one call, instead of 5 s.

**Tests.** `SessionServiceTest.startsNoCallThatCouldEndAfterTheClientsRequestTimeout`.

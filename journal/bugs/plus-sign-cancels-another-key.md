# `cancel?key=a+b` cancelled another key

**Found by** a tester (a model), by reading. The answer was `cancelled`, for `a b`, although `a+b` could have committed. Base64 keys
often have a plus sign.

**Cause.** Form encoders write a space as `+`, and a URL that is typed or concatenated means a plus sign. The gateway guessed.

**Fix.** Both reference routes refuse a `+` that is not encoded. Reading it literally would have given form encoders the wrong answer
instead. Other parameters keep the documented meaning, since their answers settle nothing.

**Cost.** A client whose keys have spaces must write `%20`.

**Test.** `RequestParsingTest.plusSignInAnIdempotencyKeyMustBeEncoded`.

# One member forged lines in another's `events --json`

Found by a tester (a model). A result with line breaks put a complete, forged deposit event on a line of its
own.

**Cause.** The command printed the raw JSON of results. The gateway replaced line breaks; the command did not.
Unicode line separators, which `Scanner.nextLine` and Python's `splitlines` split at, and terminal controls
passed too, in every command's text.

**Fix.** An event is formatted as one line in one place. All output of the commands escapes control characters
as JSON does, which keeps a document's value.

**Test.** `ForeignOutputTest`.

# A stuck log collector hung an orderer

Found by a tester (a model). With a full pipe on standard error, an orderer stopped at its next log record and
stayed `ready`.

**Cause.** Records were written on the logging thread. A fatal error would have hung in the same way, before
its halt.

**Fix.** One thread writes the records of every command. A caller waits for its record only while the backlog
is younger than 250 ms, or 5 s for an error. Beyond 4 MiB, records are dropped and later counted in the log.
Logback's asynchronous appender was rejected, because a halt would lose its cause.

**Cost.** A thread switch for each record.

**Test.** `BlockedLogTest`.

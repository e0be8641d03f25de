# A lost quorum raised no alert

Found by a tester (a model). With two other members' orderers down, nothing committed and no rule fired.

**Cause.** The rule needed certified batches, but without a quorum none is certified.

**Fix.** It also counts admitted and uncertified bytes. The lane's gauge is now reset with the lane, so that
it raises no false alert. A member without an orderer gets `WuhollowCommitsStalled` while its peer keeps
endorsing.

**Test.** `deploy/prometheus/alerts.test.yml`, with promtool.

# Monitoring calls a member healthy that cannot transact or report

Found by a tester, which is a model.

| Case | Cause | Fix |
|---|---|---|
| A restarted orderer cannot rejoin, and no critical alert fires | The rule needed a backlog, and such an orderer accepts nothing | It also fires for an orderer that is not ready and gets no block |
| A peer lacks an approved JAR, and `doctor` has no warning | No check compared the JARs with the configuration | `doctor` has that check, and `WuhollowHistoryStalled` fires for a lag that does not fall |

**Test.** `alerts.test.yml`, and `DoctorTest.missingJarOfAnApprovedContractIsAnError`.

package org.wuhollow.peer.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.ledger.BlockSource;
import org.wuhollow.protocol.AttestationRequest;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.ReportCall;
import org.wuhollow.protocol.ValidityFlag;

class AttestationSchedulerTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hangingJarDelaysNoProofOfAnotherContract(boolean isReport) throws Exception {
    Genesis.Builder genesis = TestChain.createGenesis();
    genesis
        .getConfigurationBuilder()
        .getContractsBuilder(TestChain.CONTRACT_ID)
        .setCodeHash(ByteString.copyFrom(new byte[32]));
    var chain = new TestChain(genesis.build().toByteString(), TestChain::getKey);
    var hangPermits = new Semaphore(0);
    try (TestLedger ledger = TestLedger.openInMemory(chain);
        var scheduler =
            new AttestationScheduler(
                new BlockSource(() -> 1, ledger.get()::readBlock), chain::getConfiguration)) {
      assertThat(
              ledger.commit(
                  new TestTransaction(1, 5).addWrite("open/a", 1),
                  new TestTransaction(2, 5).setEnrollment("clerk", TestChain.getKey(300))))
          .containsOnly(ValidityFlag.VALID);
      List<AttestationRequest> others =
          List.of(
              createTransactionRequest(1, 1),
              createTransactionRequest(1, 2),
              createTransactionRequest(99, 0),
              createReportRequest("identity"),
              createReportRequest("unknown"));
      var completions = new CountDownLatch(others.size());

      scheduler.scheduleTask(
          isReport ? createReportRequest("test") : createTransactionRequest(1, 0),
          hangPermits::acquireUninterruptibly);
      others.forEach(request -> scheduler.scheduleTask(request, completions::countDown));

      try {
        assertThat(completions.await(60, TimeUnit.SECONDS)).isTrue();
      } finally {
        hangPermits.release();
      }
    }
  }

  private static AttestationRequest createTransactionRequest(long height, int index) {
    return AttestationRequest.newBuilder().setHeight(height).setTransactionIndex(index).build();
  }

  private static AttestationRequest createReportRequest(String contract) {
    return AttestationRequest.newBuilder()
        .setReport(ReportCall.newBuilder().setContract(contract))
        .build();
  }
}

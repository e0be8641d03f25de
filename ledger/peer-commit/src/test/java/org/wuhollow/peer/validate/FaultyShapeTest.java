package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.protocol.ValidityFlag.CONTRACT_MISMATCH;
import static org.wuhollow.protocol.ValidityFlag.MALFORMED;
import static org.wuhollow.protocol.ValidityFlag.VALID;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.secret.AmountsFile;
import org.wuhollow.audit.secret.SecretChecker;
import org.wuhollow.audit.secret.SecretOpener;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.audit.state.RunStore;
import org.wuhollow.audit.validate.SequentialValidator;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Payment;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.core.transaction.ResultView;
import org.wuhollow.peer.fixture.FaultyTransactions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.testsupport.Allocations;
import org.wuhollow.testsupport.FaultyShape;

/** The flags of results that no correct endorser produces, and what they cost peer and audit. */
class FaultyShapeTest {
  private static final int SEED_COUNT = 3;

  @ParameterizedTest
  @EnumSource
  void onlyVersion5RefusesRepeatedLegsAndTooManyCalls(FaultyShape shape) throws Exception {
    boolean isRefused = shape == FaultyShape.REPEATED_LEGS || shape.hasComposition();
    for (int rulesVersion : List.of(4, 5)) {
      TestChain chain = TestChain.createWithRulesVersion(rulesVersion);
      ValidityFlag earlierFlag = shape == FaultyShape.CALLS_AND_PARTS ? CONTRACT_MISMATCH : VALID;

      assertThat(commitAudited(chain, FaultyTransactions.create(chain, shape, "owned/1/", 1)))
          .isEqualTo(rulesVersion == 5 && isRefused ? MALFORMED : earlierFlag);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0, VALID",
    "1, VALID",
    "0 1, VALID",
    "1 0, MALFORMED",
    "0 0, MALFORMED",
    "1 1, MALFORMED"
  })
  void paymentHasAtMostOneDebitAndThenOneCredit(String keyIndexes, ValidityFlag expected)
      throws Exception {
    Genesis.Builder genesis = TestChain.createGenesis();
    genesis
        .getConfigurationBuilder()
        .getContractsBuilder(TestChain.CONTRACT_ID)
        .addGuardRulesBuilder()
        .setKeyType("open-debit");
    List<Payment.Leg> legs =
        List.of(keyIndexes.split(" ")).stream()
            .map(index -> new Payment.Leg(Integer.parseInt(index), index.equals("0")))
            .toList();
    TestTransaction payment =
        new TestTransaction(1, 5)
            .addChange("open-debit/a", new Change.Write(ByteString.EMPTY, null))
            .addWrite("open/b", 0)
            .setSecrets(createPayment(legs));

    assertThat(
            commitAudited(
                new TestChain(genesis.build().toByteString(), TestChain::getKey), payment))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"4, 0, VALID", "5, 0, MALFORMED", "4, 2, VALID", "5, 2, MALFORMED", "5, 1, VALID"})
  void identityContractHasNoPaymentAndNoForeignReader(
      int rulesVersion, int readerId, ValidityFlag expected) throws Exception {
    TestChain chain = TestChain.createWithRulesVersion(rulesVersion);
    TestTransaction enrollment =
        new TestTransaction(1, 5)
            .setEnrollment("clerk", TestChain.getKey(99))
            .setContractVersion(chain.getConfiguration().findContract(0).getVersion())
            .setSecrets(
                readerId == 0
                    ? createPayment(List.of(new Payment.Leg(0, false)))
                    : createSecretFor(readerId));

    assertThat(commitAudited(chain, enrollment)).isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource
  void decodingAllocatesInProportionToTheBytes(FaultyShape shape) {
    var chain = new TestChain();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      BundleEntry.Transaction entry =
          FaultyTransactions.create(chain, shape, "owned/1/", seed)
              .toEntry(chain.getGenesis().getNetworkId());
      ProposalView proposal = ProposalView.parse(entry.proposal());

      long allocatedBytes =
          Allocations.measureBytes(() -> ResultView.parse(proposal, entry.result(), 4));

      int maxRatio =
          switch (shape) {
            case REPEATED_LEGS -> 30;
            case CALLS_AND_PARTS -> 16;
            default -> 60;
          };
      assertThat(allocatedBytes / entry.result().size()).as("seed %d", seed).isLessThan(maxRatio);
    }
  }

  @ParameterizedTest
  @EnumSource
  void auditAllocatesAndWritesInProportionToTheBytes(FaultyShape shape, @TempDir Path directory)
      throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      TestChain chain = TestChain.createWithRulesVersion(4);
      chain.appendTransactions(FaultyTransactions.create(chain, shape, "owned/1/", seed));
      int blockBytes = chain.getBlock(1).getSerializedSize();
      Path runDirectory = Files.createDirectory(directory.resolve("seed-" + seed));

      long allocatedBytes = Allocations.measureProcessBytes(() -> auditBlock(chain, runDirectory));

      assertThat(allocatedBytes / blockBytes).as("seed %d", seed).isLessThan(1_500);
      assertThat(Files.size(runDirectory.resolve("amounts"))).isLessThan(blockBytes);
    }
  }

  private static void auditBlock(TestChain chain, Path directory) {
    ByteString networkId = chain.getGenesis().getNetworkId().toByteString();
    ReplayState state = ReplayState.createEmpty();
    var findings = new Findings();
    try (var amounts = new AmountsFile(directory.resolve("amounts"));
        RunStore store = new RunStore(null)) {
      var checker =
          new SecretChecker(new SecretOpener(networkId, directory), store, findings, amounts);
      checker.onStart(state, findings);
      checker.onConfiguration(chain.getGenesis().getMessage());
      new SequentialValidator(networkId, chain.getGenesis().getMessage(), state)
          .validateBlock(chain.getBlock(1), checker::onTransaction);
      checker.awaitChecks();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ValidityFlag commitAudited(TestChain chain, TestTransaction transaction)
      throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      ValidityFlag flag = ledger.commit(transaction).getFirst();
      ledger.assertAuditAgrees();
      return flag;
    }
  }

  private static ResultSecrets createPayment(List<Payment.Leg> legs) {
    return new ResultSecrets(
        List.of(), List.of(new Payment(Payment.PUBLIC, 1, legs)), ByteString.EMPTY);
  }

  private static ResultSecrets createSecretFor(int readerId) {
    ByteString envelope =
        new ByteWriter()
            .writeRaw(new byte[] {0, 1, (byte) readerId, 0, 0})
            .writeRaw(new byte[24])
            .toByteString();
    var value =
        new ResultSecrets.Value(
            ResultSecrets.Value.NO_ARGUMENT,
            SecretValue.fromEnvelope(new Hash(0, 0, 0, 0), envelope));
    return new ResultSecrets(List.of(value), List.of(), ByteString.EMPTY);
  }
}

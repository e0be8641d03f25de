package org.wuhollow.peer.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.grain.model.Commodity;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Offer;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.SecretMoney;
import org.wuhollow.grain.model.WeightUnit;
import org.wuhollow.peer.fixture.FaultyTransactions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.GuardRule;
import org.wuhollow.protocol.RevealRequest;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.testsupport.Allocations;
import org.wuhollow.testsupport.FaultyShape;

/** Member 2 offers a receipt of warehouse 3 to a customer of member 1, which guards neither. */
class CustomerSecretsTest {
  private static final int BUYER_ID = 1;
  private static final int SELLER_ID = 2;

  @ParameterizedTest
  @EnumSource
  void faultyResultCostsInProportionToItsBytes(FaultyShape shape) throws Exception {
    TestChain chain = TestChain.createWithRulesVersion(4);
    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      var _ = ledger.commit(FaultyTransactions.create(chain, shape, "owned/1/", 1));
      StoredBlock block = ledger.get().readBlock(1);
      RevealRequest request =
          RevealRequest.newBuilder()
              .addSecrets(ByteString.EMPTY)
              .addPositions(Versions.of(1, 0))
              .build();
      var secrets = new CustomerSecrets(_ -> Optional.of(block));

      long allocatedBytes =
          Allocations.measureBytes(
              () ->
                  secrets.selectSecrets(
                      chain.getConfiguration(), new Confinement(BUYER_ID, "farmer", "A"), request));

      assertThat(allocatedBytes / block.getSerializedSize()).isLessThan(100);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "A, 2, VALID, true",
    "B, 2, VALID, false",
    "'', 2, VALID, false",
    "A, 1, VALID, false",
    "A, 2, ENDORSEMENT_MISSING, false"
  })
  void revealsAPriceOnlyToItsCustomerAndOnlyIfTheSellerWroteIt(
      String buyerCustomer, int writerId, ValidityFlag flag, boolean isRevealed) throws Exception {
    Genesis.Builder genesis = TestChain.createGenesis();
    genesis
        .getConfigurationBuilder()
        .getContractsBuilder(1)
        .setName("grain")
        .addGuardRules(GuardRule.newBuilder().setKeyType("receipt").addOrganizationSegments(1));
    var chain = new TestChain(genesis.build().toByteString(), TestChain::getKey);
    byte[] price =
        ByteBuffer.allocate(64)
            .put(SecretAmount.Stored.MARKER)
            .put(
                34,
                new byte[] {2, BUYER_ID, 0, SELLER_ID, 0, (byte) (writerId == BUYER_ID ? 0 : 1)})
            .array();
    Receipt receipt =
        Receipt.ofLot(new Goods("ames", Commodity.CORN, "2", WeightUnit.LB), 1, SELLER_ID, "T1")
            .withOffer(
                new Offer(
                    BUYER_ID,
                    buyerCustomer,
                    new SecretMoney("USD", new SecretAmount.Stored(price)),
                    4,
                    "main",
                    0));
    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      assertThat(
              ledger.commit(
                  new TestTransaction(1, 5)
                      .setCreator(SELLER_ID)
                      .addChange(
                          GrainKeys.buildReceiptKey(3, 1),
                          new Change.Write(ByteString.copyFrom(receipt.encode()), null))
                      .setRequired(SELLER_ID, 3)
                      .setEndorsers(SELLER_ID, 3)))
          .containsExactly(ValidityFlag.VALID);
      StoredBlock block =
          ledger.get().readBlock(1).toBuilder()
              .setFlags(ByteString.copyFrom(new byte[] {(byte) flag.getNumber()}))
              .build();
      RevealRequest request =
          RevealRequest.newBuilder()
              .addSecrets(ByteString.copyFrom(price))
              .addPositions(Versions.of(1, 0))
              .build();

      assertThat(
              new CustomerSecrets(_ -> Optional.of(block))
                  .selectSecrets(
                      chain.getConfiguration(), new Confinement(BUYER_ID, "farmer", "A"), request)
                  .get(0))
          .isEqualTo(isRevealed);
    }
  }
}

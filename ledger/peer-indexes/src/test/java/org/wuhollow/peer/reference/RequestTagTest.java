package org.wuhollow.peer.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.Opening;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.peer.fixture.Conditions;
import org.wuhollow.peer.fixture.PaymentChain;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.run.LocalPeers;
import org.wuhollow.protocol.Failure;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** A holder with a secret argument is recognized by its request tag. */
class RequestTagTest {
  private final PaymentChain payments = new PaymentChain();
  private final TestChain chain = payments.getChain();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatIsComparedAfterAKeyRotationWithAndWithoutItsBlock(boolean isIndexedFromLog)
      throws Exception {
    var fileSystem = new InMemoryFileSystem();
    appendHolder("100");
    payments.rotateKey(1);
    chain.appendEmptyBlocks(3 * TestChain.WINDOW_BLOCKS);
    Keyring keyring = payments.createKeyring(1);
    try (TestLedger ledger = TestLedger.openInMemory(chain);
        TestLedger ledgerWithoutBlocks = TestLedger.openInMemory(chain)) {
      if (isIndexedFromLog) {
        ledger.catchUp();
      }
      try (var references = openReferences(fileSystem, ledger, keyring)) {
        ledger.catchUp();
        assertOnlyAmountMatches(references, "100");
      }
      try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
        ledgerWithoutBlocks.installSnapshot(ledger.get(), snapshot);
      }
      try (var references = openReferences(fileSystem, ledgerWithoutBlocks, keyring)) {
        assertOnlyAmountMatches(references, "100");
      }
    }
  }

  @Test
  void peerWithoutTheKeyOfTheTagReportsNoOtherRequest() throws Exception {
    appendHolder("100");
    var keyring = new Keyring(1, List.of(payments.rotateKey(1)));
    try (TestLedger ledger = TestLedger.openInMemory(chain);
        var references = openReferences(new InMemoryFileSystem(), ledger, keyring)) {
      ledger.catchUp();

      assertThat(references.checkReference(createPlainProposal("100"), chain.getHeight()).getCode())
          .isEqualTo(Failure.Code.UNAVAILABLE);
    }
  }

  private void assertOnlyAmountMatches(OrganizationReferences references, String amount) {
    for (String repeatedAmount : List.of(amount, amount + "1")) {
      Failure failure =
          references.checkReference(createPlainProposal(repeatedAmount), chain.getHeight());
      assertThat(failure.getCode()).isEqualTo(Failure.Code.REFERENCE_COMMITTED);
      assertThat(failure.getIsOtherRequest()).isEqualTo(!repeatedAmount.equals(amount));
    }
  }

  private void appendHolder(String amount) {
    Proposal plain = createPlainProposal(amount);
    ByteString tag =
        payments
            .createKeyring(1)
            .computeRequestTag(
                chain.getConfiguration(), 0, plain.reference(), plain.computeRequestHash());
    var opening =
        new Opening(
            ByteString.copyFrom(new byte[Opening.VALUE_KEY_BYTES]),
            ByteString.copyFromUtf8(amount));
    chain.appendTransactions(
        createTransaction(opening.encodeArgument())
            .setSecrets(new ResultSecrets(List.of(), List.of(), tag)));
  }

  private Proposal createPlainProposal(String amount) {
    return Proposal.decode(
        createTransaction(ByteString.copyFromUtf8(amount))
            .toEntry(chain.getGenesis().getNetworkId())
            .proposal());
  }

  private TestTransaction createTransaction(ByteString argument) {
    return new TestTransaction(0, chain.getHeight() + 2)
        .setMembersVersion(chain.getConfiguration().getMembersVersion())
        .setReference("payment")
        .setCheckedHeight(chain.getHeight())
        .setArgument(argument);
  }

  private static OrganizationReferences openReferences(
      InMemoryFileSystem fileSystem, TestLedger ledger, Keyring keyring)
      throws InterruptedException {
    var references =
        new OrganizationReferences(
            new LocalPeers().createFactory(fileSystem, Path.of("/data"), ledger),
            ledger.get(),
            keyring);
    Conditions.waitUntil("the gap is filled", () -> references.getIndex().findGap().isEmpty());
    return references;
  }
}

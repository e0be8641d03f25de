package org.wuhollow.peer.reference;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.TokenRevocations;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.fixture.Conditions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.run.LocalPeers;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.protocol.Failure;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** All operations have equal arguments. The farmers are confined to two customers. */
class CustomerReferencesTest {
  private static final List<String> FARMERS = List.of("farmer0", "farmer1");

  private TestChain chain = new TestChain();
  private int transactionCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachCustomerHasItsOwnReferences(boolean isIndexedFromLog) throws Exception {
    enrollFarmers();
    chain.appendTransactions(
        createTransaction("farmer0", "paid"),
        createCancellation("farmer0", "cancelled"),
        createCancellation("farmer1", TokenRevocations.formatReference("1")));
    chain.appendTransactions(createTransaction("admin", "cancelled"));

    Consumer<ReferenceChecker> check =
        references -> {
          assertThat(repeatOperation(references, "farmer0", "paid")).isEqualTo("VALID");
          assertThat(repeatOperation(references, "farmer1", "paid")).isEqualTo("unused");
          assertThat(repeatOperation(references, "admin", "paid")).isEqualTo("unused");
          assertThat(lookUpReference(references, "admin", "paid")).isEqualTo("unused");
          assertThat(repeatOperation(references, "farmer0", "cancelled"))
              .isEqualTo("REFERENCE_CANCELLED");
          assertThat(repeatOperation(references, "admin", "cancelled")).isEqualTo("VALID");
          assertThat(repeatOperation(references, "farmer0", TokenRevocations.formatReference("2")))
              .isEqualTo("INVALID_REQUEST");
          for (String identity : List.of("admin", "farmer0")) {
            assertThat(lookUpReference(references, identity, TokenRevocations.formatReference("1")))
                .isEqualTo("REFERENCE_CANCELLED");
          }
        };
    checkWithAndWithoutBlocks(isIndexedFromLog, check, check);
  }

  @Test
  void sharedReferenceOfRulesVersion4IsNeverAnotherIdentitysCommit() throws Exception {
    chain = TestChain.createWithRulesVersion(4);
    enrollFarmers();
    chain.appendTransactions(createTransaction("farmer0", "paid"));
    chain.appendUpdate(next -> next.setRulesVersion(5));

    checkWithAndWithoutBlocks(
        false,
        references -> {
          assertThat(repeatOperation(references, "farmer0", "paid")).isEqualTo("VALID");
          for (String identity : List.of("admin", "farmer1")) {
            assertThat(repeatOperation(references, identity, "paid")).isEqualTo("reused");
            assertThat(lookUpReference(references, identity, "paid")).isEqualTo("reused");
          }
        },
        references -> {
          for (String identity : List.of("admin", "farmer0", "farmer1")) {
            assertThat(repeatOperation(references, identity, "paid")).isEqualTo("UNAVAILABLE");
            assertThat(lookUpReference(references, identity, "paid")).isEqualTo("UNAVAILABLE");
          }
          assertThat(List.of("paid", "free"))
              .filteredOn(
                  reference ->
                      references.isKnownAsTaken(
                          decodeProposal(createTransaction("admin", reference)), chain.getHeight()))
              .containsExactly("paid");
        });
  }

  @Test
  void memberWithoutConfinedIdentitiesNeedsNoBlock() throws Exception {
    chain = TestChain.createWithRulesVersion(4);
    chain.appendTransactions(createTransaction("admin", "paid"));

    Consumer<ReferenceChecker> check =
        references -> assertThat(repeatOperation(references, "admin", "paid")).isEqualTo("VALID");
    checkWithAndWithoutBlocks(false, check, check);
  }

  private void checkWithAndWithoutBlocks(
      boolean isIndexedFromLog,
      Consumer<ReferenceChecker> checkWithBlocks,
      Consumer<ReferenceChecker> checkWithoutBlocks)
      throws Exception {
    var fileSystem = new InMemoryFileSystem();
    chain.appendEmptyBlocks(3 * TestChain.WINDOW_BLOCKS);
    try (TestLedger ledger = TestLedger.openInMemory(chain);
        TestLedger ledgerWithoutBlocks = TestLedger.openInMemory(chain)) {
      if (isIndexedFromLog) {
        ledger.catchUp();
      }
      try (var references = openReferences(fileSystem, ledger)) {
        ledger.catchUp();
        checkWithBlocks.accept(references);
      }
      try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
        ledgerWithoutBlocks.installSnapshot(ledger.get(), snapshot);
      }
      try (var references = openReferences(fileSystem, ledgerWithoutBlocks)) {
        checkWithoutBlocks.accept(references);
      }
    }
  }

  private void enrollFarmers() {
    chain.appendTransactions(
        FARMERS.stream()
            .map(
                name ->
                    createTransaction("admin", "")
                        .setEnrollment(
                            name, ClientRecord.newBuilder().addRoles("customer:" + name).build()))
            .toArray(TestTransaction[]::new));
  }

  private TestTransaction createTransaction(String identity, String reference) {
    int index = FARMERS.indexOf(identity);
    return new TestTransaction(transactionCount++, chain.getHeight() + 2)
        .setIdentity(identity)
        .setIdentityVersion(index < 0 ? Versions.ABSENT : Versions.of(1, index))
        .setReference(reference)
        .setCheckedHeight(chain.getHeight());
  }

  private TestTransaction createCancellation(String identity, String reference) {
    return createTransaction(identity, reference).setKind(ResultKind.REFERENCE_CANCELLATION);
  }

  private String repeatOperation(ReferenceChecker references, String identity, String reference) {
    return describeHolder(references, createTransaction(identity, reference));
  }

  private String lookUpReference(ReferenceChecker references, String identity, String reference) {
    return describeHolder(references, createCancellation(identity, reference));
  }

  private Proposal decodeProposal(TestTransaction transaction) {
    return Proposal.decode(transaction.toEntry(chain.getGenesis().getNetworkId()).proposal());
  }

  private String describeHolder(ReferenceChecker references, TestTransaction transaction) {
    Failure failure = references.checkReference(decodeProposal(transaction), chain.getHeight());
    if (failure == null) {
      return "unused";
    }
    if (!failure.hasReferenceHolder()) {
      return failure.getCode().name();
    }
    return failure.getIsOtherRequest() ? "reused" : failure.getReferenceHolder().getFlag().name();
  }

  private static OrganizationReferences openReferences(
      InMemoryFileSystem fileSystem, TestLedger ledger) throws InterruptedException {
    var references =
        new OrganizationReferences(
            new LocalPeers().createFactory(fileSystem, Path.of("/data"), ledger),
            ledger.get(),
            new Keyring(1, List.of()));
    Conditions.waitUntil("the gap is filled", () -> references.getIndex().findGap().isEmpty());
    return references;
  }
}

package org.wuhollow.peer.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.ReadReferencePagesRequest;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.LocalFileSystem;

/** The references that release 0.1.0 used stay used. */
class Version1ReferenceTest {
  private final TestChain chain = TestChain.createWithRulesVersion(1);

  @Test
  void findsTheSpellingOfAnAsciiLocaleOnlyAmongVersion1Holders(@TempDir Path directory)
      throws Exception {
    ClusterDirectory cluster =
        NetworkGenerator.generate(
            directory,
            new NetworkSpecification()
                .setOrganizationCount(3)
                .setPeersPerOrganization(1)
                .setOrdererCount(1));
    String peerName = cluster.loadGenesisConfiguration().getPeers(1).getFirst().getName();
    try (TestLedger ledger = TestLedger.openInMemory(chain);
        NodeContext context = NodeContext.open(cluster.getNode(peerName));
        var references = new OrganizationReferences(context, 1, ledger.get(), new NoPeers())) {
      ledger.commit(
          createTransaction("\ufffd\ufffdberweisung-17", "M\ufffd\ufffdller")
              .setCheckedHeight(Proposal.UNCHECKED));
      chain.appendUpdate(next -> next.setRulesVersion(3));
      assertThat(
              ledger.commit(createTransaction("\ufffd\ufffdberweisung-18", "").setCheckedHeight(2)))
          .containsExactly(ValidityFlag.VALID);

      Failure repeat = references.checkReference(createProposal("Überweisung-17", "Müller"), 3);
      assertThat(repeat).isNotNull();
      assertThat(repeat.getReferenceHolder().getHeight()).isEqualTo(1);
      assertThat(repeat.getIsOtherRequest()).isFalse();
      assertThat(
              references
                  .checkReference(createProposal("Überweisung-17", "Meier"), 3)
                  .getIsOtherRequest())
          .isTrue();
      assertThat(references.checkReference(createProposal("Überweisung-18", ""), 3)).isNull();
    }
  }

  /** The peer catches up while its state is scanned. */
  @Test
  void runFromTheStateHasNoHolderAboveItsSpan(@TempDir Path directory) throws Exception {
    var owner = new RunHeader.Owner(chain.getGenesis().getNetworkId(), 1);
    try (TestLedger ledger = TestLedger.openInMemory(chain);
        var runs = new RunDirectory(LocalFileSystem.INSTANCE, directory, owner)) {
      for (String reference : List.of("first", "second")) {
        assertThat(
                ledger.commit(
                    createTransaction(reference, "").setCheckedHeight(Proposal.UNCHECKED)))
            .containsExactly(ValidityFlag.VALID);
      }

      assertThat(new StateKeySource(ledger.get(), 1, 1).fillGap(new HeightSpan(1, 1), runs))
          .isTrue();

      assertThat(runs.listRuns().getFirst().iterateInKeyOrder())
          .toIterable()
          .extracting(Holder::getHeight)
          .containsExactly(1L);
    }
  }

  @Test
  void reportsNoCommitForArgumentsThatItCannotCompare() {
    Proposal repeat = createProposal("r", "other arguments");
    var holder =
        new Holder(
            ReferenceKey.of(repeat.reference()),
            Versions.of(1, 0),
            ValidityFlag.VALID,
            Holder.UNKNOWN_REQUEST,
            chain.getGenesis().getNetworkId());
    var describer = new HolderDescriber(_ -> Optional.empty());

    assertThat(describer.describeHolder(holder, true, repeat).getCode())
        .isEqualTo(Failure.Code.UNAVAILABLE);
    Proposal lookup = Proposal.createReferenceCall(1, "admin", repeat.reference(), 0, 0, 0);
    assertThat(describer.describeHolder(holder, true, lookup).getCode())
        .isEqualTo(Failure.Code.REFERENCE_COMMITTED);
  }

  private static TestTransaction createTransaction(String reference, String argument) {
    return new TestTransaction(0, 10)
        .setReference(reference)
        .setArgument(ByteString.copyFromUtf8(argument));
  }

  private Proposal createProposal(String reference, String argument) {
    return Proposal.decode(
        createTransaction(reference, argument)
            .toEntry(chain.getGenesis().getNetworkId())
            .proposal());
  }

  static final class NoPeers implements OrganizationPeers {
    @Override
    public List<NodeDefinition> listPeers() {
      return List.of();
    }

    @Override
    public boolean readPages(
        NodeDefinition peer,
        int requestCount,
        IntFunction<ReadReferencePagesRequest> requests,
        ResponseConsumer consumer) {
      return false;
    }

    @Override
    public void closeConnections() {}
  }
}

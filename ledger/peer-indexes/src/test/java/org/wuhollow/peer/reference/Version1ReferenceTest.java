package org.wuhollow.peer.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.fixture.Conditions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.run.IndexFactory;
import org.wuhollow.peer.run.IndexKind;
import org.wuhollow.peer.run.LocalPeers;
import org.wuhollow.peer.run.RunIndex;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.LocalFileSystem;

/** The references that release 0.1.0 used stay used. */
class Version1ReferenceTest {
  private final TestChain chain = TestChain.createWithRulesVersion(1);
  private final Keyring keyring = new Keyring(1, List.of());

  @Test
  void findsTheSpellingOfAnAsciiLocaleOnlyAmongVersion1Holders(@TempDir Path directory)
      throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(chain);
        var references =
            new OrganizationReferences(
                new LocalPeers().createFactory(LocalFileSystem.INSTANCE, directory, ledger),
                ledger.get(),
                keyring)) {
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

    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      for (String reference : List.of("first", "second")) {
        assertThat(
                ledger.commit(
                    createTransaction(reference, "").setCheckedHeight(Proposal.UNCHECKED)))
            .containsExactly(ValidityFlag.VALID);
      }

      var definition =
          new IndexFactory.Definition<>(
              IndexKind.REFERENCES,
              Holder::read,
              (_, _, _) -> {},
              new StateKeySource(ledger.get(), 1, 1),
              () -> 0);
      try (RunIndex<Holder> index =
          new LocalPeers()
              .createFactory(LocalFileSystem.INSTANCE, directory, ledger)
              .openIndex(ledger.get(), definition)) {
        Conditions.waitUntil("the gap is filled", () -> index.findGap().isEmpty());
        assertThat(index.countFlushedEntries()).isEqualTo(1);
        assertThat(
                Holder.findHolder(index, Holder.computeKey(ByteString.copyFromUtf8("first")), 2)
                    .map(Holder::getHeight))
            .contains(1L);
      }
    }
  }

  @Test
  void reportsNoCommitForArgumentsThatItCannotCompare() {
    Proposal repeat = createProposal("r", "other arguments");
    var holder =
        new Holder(
            Holder.computeKey(repeat.reference()),
            Versions.of(1, 0),
            ValidityFlag.VALID,
            Holder.UNKNOWN_REQUEST,
            chain.getGenesis().getNetworkId());
    var describer = new HolderDescriber(_ -> Optional.empty(), keyring, chain::getConfiguration);

    assertThat(describer.describeHolder(holder, true, repeat, Optional.empty()).getCode())
        .isEqualTo(Failure.Code.UNAVAILABLE);
    Proposal lookup = Proposal.createReferenceCall(1, "admin", repeat.reference(), 0, 0, 0);
    assertThat(describer.describeHolder(holder, true, lookup, Optional.empty()).getCode())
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
}

package org.wuhollow.peer.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.audit.AuditOptions;
import org.wuhollow.audit.AuditReport;
import org.wuhollow.audit.Auditor;
import org.wuhollow.audit.check.Finding;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.grain.GrainContract;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.GuardRule;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.LocalFileSystem;

/**
 * Audits the report indexes that the peer builds with the grain contract's indexer. The records are
 * random and partly malformed, so only the findings about the peer count.
 */
class ReportIndexAuditTest {
  private static final Indexer INDEXER = new GrainContract().getIndexer();

  @TempDir Path peer;
  private TestChain chain;
  private long firstHeight = 1;

  @ParameterizedTest
  @CsvSource({
    "1, issue_receipt, 1",
    "2, deliver_shipment, 12",
    "3, redeem_receipt, 1",
    "4, ship_lot, 7",
    "5, accept_shipment, 1",
    "6, approve_correction, 15",
    "7, adjust_stock, 1"
  })
  void indexesOfRandomRecordsPass(long seed, String function, long firstOnlineHeight)
      throws Exception {
    firstHeight = firstOnlineHeight;
    writeLedger(seed, function);

    for (String kind : List.of("terms", "totals", "invariants")) {
      assertThat(listRuns(kind)).as(kind).hasSizeGreaterThan(1);
    }
  }

  @Test
  void reportIndexWithAFalseTotalFails() throws Exception {
    writeLedger(1, "issue_receipt");
    var totals = new TotalBuffer(INDEXER);
    totals.addAmount("issued", 1, BigInteger.TEN);

    assertEditFails(
        listRuns("totals").getFirst(), terms -> terms.add(totals.iterateTerms("").next()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"totals", "invariants"})
  void changeOfAnySumFails(String kind) throws Exception {
    writeLedger(1, "issue_receipt");

    for (Path run : List.of(listRuns(kind).getFirst(), listRuns(kind).getLast())) {
      for (int index : IntStream.range(0, readTerms(run).size()).toArray()) {
        assertEditFails(
            run, terms -> terms.get(index).postings().iterator().next()[Long.BYTES] ^= 1);
      }
    }
  }

  @Test
  void omittedOrMisorderedTermFails() throws Exception {
    writeLedger(1, "issue_receipt");
    // Only this receipt has the buyer 9, and no block changes it.
    for (Path run : listRuns("terms")) {
      if (readTerms(run).getLast().name().equals("offer/9/")) {
        assertEditFails(run, List::removeLast);
        assertEditFails(run, terms -> terms.addFirst(terms.getLast()));
        return;
      }
    }
    throw new AssertionError("no run has the term offer/9/");
  }

  @Test
  void monitorThatHidesAChangeFails() throws Exception {
    writeLedger(1, "issue_receipt");
    ByteWriter writer = ChecksummedFile.createWriter();
    chain.getGenesis().getNetworkId().encode(writer);
    ChecksummedFile.writeFile(
        peer.resolve("data/report-index/1-unchanged-heights"),
        writer.writeUvarint(INDEXER.getVersion()).writeUvarint(0).writeUvarint(1));

    assertThat(selectPeerFindings(runAudit().failures()))
        .singleElement()
        .asString()
        .contains("changed an invariant");
  }

  @Test
  void indexThatThePeerDiscardsPasses() throws Exception {
    writeLedger(1, "issue_receipt");
    Files.write(listRuns("totals").getLast(), new byte[0]);
    Files.delete(listRuns("terms").getFirst());
    Files.delete(listRuns("invariants").getFirst().resolveSibling("manifest"));

    AuditReport report = runAudit();
    assertThat(selectPeerFindings(report.failures())).isEmpty();
    assertThat(selectPeerFindings(report.warnings()))
        .singleElement()
        .asString()
        .contains("is damaged");
  }

  private void assertEditFails(Path run, Consumer<List<PostingSource.Term>> edit)
      throws IOException {
    byte[] original = Files.readAllBytes(run);
    List<PostingSource.Term> terms = readTerms(run);
    edit.accept(terms);
    Run.create(run, _ -> terms.iterator());
    assertThat(selectPeerFindings(runAudit().failures()))
        .singleElement()
        .asString()
        .contains(String.valueOf(run.getParent()));
    Files.write(run, original);
  }

  private static List<PostingSource.Term> readTerms(Path run) throws IOException {
    List<PostingSource.Term> terms = new ArrayList<>();
    Run.open(run)
        .iterateTerms("")
        .forEachRemaining(
            term ->
                terms.add(
                    new PostingSource.Term(term.name(), Lists.newArrayList(term.postings()))));
    return terms;
  }

  private List<Path> listRuns(String kind) throws IOException {
    try (Stream<Path> files = Files.walk(peer.resolve("data/report-index/1-" + kind))) {
      return files.filter(file -> file.toString().endsWith(".run")).sorted().toList();
    }
  }

  private AuditReport runAudit() throws IOException {
    return Auditor.audit(AuditOptions.of(peer).withMaxPassHeapBytes(20_000));
  }

  private static List<Finding> selectPeerFindings(List<Finding> findings) {
    return findings.stream().filter(finding -> finding.peer() != null).toList();
  }

  private void assertIndexesPass() throws IOException {
    AuditReport report = runAudit();
    assertThat(selectPeerFindings(report.failures())).isEmpty();
    assertThat(selectPeerFindings(report.warnings())).isEmpty();
  }

  /** Asserts that the audit accepts the indexes, while they grow and at the end. */
  private void writeLedger(long seed, String function) throws Exception {
    chain = new TestChain(createGenesis(function), TestChain::getKey);
    Files.write(peer.resolve("genesis.bin"), chain.getGenesisBytes().toByteArray());
    var random = new Random(seed);
    try (TestLedger ledger = TestLedger.openOnDisk(chain, peer.resolve("data"));
        var summarizer =
            new BlockSummarizer(
                new AtomicFile(LocalFileSystem.INSTANCE, peer.resolve("data/block-summary")),
                ledger.get());
        var indexes =
            new ContractIndexes(
                new IndexEnvironment(
                    ledger.get(),
                    new BlockSource(() -> firstHeight, ledger.get()::readBlock),
                    peer.resolve("data/report-index"),
                    12,
                    summarizer::getSummary,
                    Runnable::run,
                    () -> false),
                TestChain.CONTRACT_ID,
                INDEXER,
                _ -> ByteString.EMPTY)) {
      ByteString offeredReceipt = ByteString.fromHex("010161000000050100010901550101000100000000");
      ledger.commit(
          createTransaction(random)
              .addChange(
                  "receipt/1/000000000099",
                  new Change.Write(offeredReceipt, OrganizationSet.of(1))));
      for (long height = 2; height <= 120; height++) {
        chain.setClockOffsetMs(height * 100_000);
        var flags =
            ledger.commit(
                Stream.generate(() -> createRandomTransaction(ledger, random))
                    .limit(1 + random.nextInt(5))
                    .toArray(TestTransaction[]::new));
        assertThat(flags).startsWith(ValidityFlag.VALID);
        summarizer.extendSummary();
        indexes.getInvariantMonitor().checkNextBlock();
        if (height % 20 == 0) {
          advanceIndexes(indexes, height);
          assertIndexesPass();
        }
      }
    }
    assertThat(peer.resolve("data/report-index/1-unchanged-heights")).exists();
    assertIndexesPass();
  }

  private static ByteString createGenesis(String function) {
    Genesis.Builder genesis = TestChain.createGenesis();
    var contract = genesis.getConfigurationBuilder().getContractsBuilder(1).setName("grain");
    contract.addFunctionsBuilder().setName(function);
    for (String keyType : List.of("adjustment", "balance", "receipt", "shipment")) {
      contract.addGuardRules(GuardRule.newBuilder().setKeyType(keyType));
    }
    return genesis.build().toByteString();
  }

  private static void advanceIndexes(ContractIndexes indexes, long height) {
    var visitor =
        new ContractIndexes.Visitor() {
          @Override
          public boolean visitTerm(String term) {
            return false;
          }

          @Override
          public boolean visitCandidate(ContractIndexes.Candidate candidate) {
            return false;
          }
        };
    var start = new ContractIndexes.Candidate("", ByteString.EMPTY);
    for (Runnable search :
        List.<Runnable>of(
            () -> indexes.searchTerms(height, "", _ -> true, start, visitor),
            () -> indexes.sumTotals(height, "none/", Long.MAX_VALUE, Long.MAX_VALUE),
            () -> indexes.getInvariant(height, "none"))) {
      try {
        search.run();
      } catch (IndexNotReadyException _) {
        search.run();
      }
    }
  }

  private TestTransaction createTransaction(Random random) {
    return new TestTransaction(random.nextLong(), chain.getHeight() + 1)
        .setTimestampMs((chain.getHeight() + 1) * 100_000)
        .setRequired(1, 2, 3)
        .setEndorsers(1, 2, 3);
  }

  private TestTransaction createRandomTransaction(TestLedger ledger, Random random) {
    boolean isTitle = random.nextBoolean();
    String key =
        isTitle
            ? List.of(
                        "receipt/1/00000000000",
                        "receipt/02/00000000000",
                        "receipt/1/",
                        "shipment/1/")
                    .get(random.nextInt(4))
                + random.nextInt(6)
            : (random.nextInt(5) == 0 ? "adjustment" : "balance")
                + "/1/s"
                + random.nextInt(4)
                + "/corn";
    TestTransaction transaction = createTransaction(random);
    try (var snapshot = ledger.get().acquireSnapshot()) {
      var entry = snapshot.get(TestTransaction.createKey(key));
      boolean isInteger = !isTitle && entry != null && entry.value().size() == Long.BYTES;
      if (isInteger && ledger.readInteger(key) >= 0 && random.nextInt(3) == 0) {
        return transaction.addDelta(key, random.nextInt(9));
      }
      // A term or an invariant needs no read, and a total treats each kind of read differently.
      if (random.nextInt(8) > 0) {
        transaction.addRead(key, entry == null ? Versions.ABSENT : entry.version());
        if (isInteger && random.nextInt(3) == 0) {
          transaction.addReadBounds(key, ledger.readInteger(key), ledger.readInteger(key));
        }
      }
    }
    return switch (random.nextInt(12)) {
      case 0 -> transaction.addDelete(key);
      case 1 -> transaction.addChange(key, new Change.Write(ByteString.fromHex("01"), null));
      case 2 -> transaction.addWrite(key, Long.MIN_VALUE);
      default ->
          isTitle
              ? transaction.addChange(key, createTitle(key, random))
              : transaction.addWrite(key, random.nextInt(4));
    };
  }

  private static Change createTitle(String key, Random random) {
    int holderId = 1 + random.nextInt(2);
    int status = random.nextInt(4);
    boolean hasBank = status == 1 || status == 2;
    var value =
        new ByteWriter()
            .writeUvarint(1)
            .writeBytes(List.of("s0", "s1", "s1", "s/").get(random.nextInt(4)).getBytes(UTF_8));
    // The commodity, an empty grade, the unit and the quantity.
    writeNumbers(
        value, random.nextInt(10), 0, random.nextInt(17) / 8, random.nextInt(99), holderId, status);
    if (hasBank) {
      value.writeUvarint(random.nextInt(9) == 0 ? 0 : 3).writeBytes(new byte[random.nextInt(2)]);
    }
    if (key.startsWith("shipment/")) {
      // The origin, the destination, no outturn and the tolerance.
      writeNumbers(value, 1 + random.nextInt(2), 1, 2, 0, 0, random.nextInt(550));
    } else {
      // An optional offer, then the flags and three empty fields.
      writeNumbers(
          value, random.nextBoolean() ? new int[] {0} : createOffer(1 + random.nextInt(3)));
      writeNumbers(value, random.nextInt(17), 0, 0, 0);
    }
    OrganizationSet guards =
        switch (random.nextInt(6)) {
          case 0 -> null;
          case 1 -> OrganizationSet.of(holderId, 3);
          default -> OrganizationSet.of(hasBank ? 3 : holderId);
        };
    return new Change.Write(ByteString.copyFrom(value.toByteArray()), guards);
  }

  /** The price for buyer 3 has the form of a secret, but is malformed. */
  private static int[] createOffer(int buyerId) {
    return buyerId == 3
        ? new int[] {1, buyerId, 0, 1, 'U', 1, 7, 1, 0, 1}
        : new int[] {1, buyerId, 1, 'U', 1, 1, 0, 1};
  }

  private static void writeNumbers(ByteWriter writer, int... numbers) {
    IntStream.of(numbers).forEach(writer::writeUvarint);
  }
}

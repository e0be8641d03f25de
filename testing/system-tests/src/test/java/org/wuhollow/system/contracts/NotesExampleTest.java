package org.wuhollow.system.contracts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.EventFilter;
import org.wuhollow.client.reader.EventStream;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.ReportPage;
import org.wuhollow.client.reader.ReportQuery;
import org.wuhollow.client.reader.StatePage;
import org.wuhollow.client.reader.StateQuery;
import org.wuhollow.client.reader.TransactionContent;
import org.wuhollow.contract.RecordType;
import org.wuhollow.system.TestCluster;
import org.wuhollow.testsupport.PostgresServer;

/** Reads an installed contract as grain is read, while its code is only in the peers' sandboxes. */
class NotesExampleTest {
  private static final String AUTHOR = "bank1";

  /** Installs the JAR only after the notes have been written. */
  private static final String LATE_MEMBER = "warehouse1";

  private static final ReportQuery WET_NOTES =
      ReportQuery.of("notes", "tagged_notes", Map.of("tag", "wet"))
          .withTimeout(TestCluster.TIMEOUT);

  @TempDir private Path directory;
  private TestCluster cluster;

  @Test
  void servesReportsProofsAndDecodedRecords() throws Exception {
    try (TestCluster started = new TestCluster(directory.resolve("cluster"))) {
      cluster = started;
      cluster
          .startCluster(
              "--orgs", "3", "--peers-per-org", "1", "--orderers", "1", "--ordering", "raft")
          .assertSuccess();
      Path jarFile = ContractDeployment.buildExample("notes", directory);
      installJar(AUTHOR, jarFile);
      installJar("trader1", jarFile);
      ContractDeployment.approveJar(cluster, jarFile, List.of(AUTHOR, "trader1"));
      Path authorPath = cluster.getDirectory().getOrganizationPath(AUTHOR);
      try (LedgerClient client = LedgerClient.open(authorPath);
          LedgerReader reader = LedgerReader.open(authorPath, client);
          LedgerReader lateReader =
              LedgerReader.open(cluster.getDirectory().getOrganizationPath(LATE_MEMBER))) {
        ClientIdentity admin = ClientIdentity.load(authorPath, ClientIdentity.ADMIN_NAME);
        Outcome.Committed first = addNote(client, admin, "1", "Bin 4 is #wet");
        addNote(client, admin, "2", "The #wetland is dry");
        long lastHeight = addNote(client, admin, "3", "#wet corn").height();
        ReportQuery query = WET_NOTES.withMinHeight(lastHeight);

        assertReportHasPagesAndHeights(reader, query, first.height());
        assertThatThrownBy(() -> lateReader.runReport(query.withTimeout(Duration.ofSeconds(5))))
            .hasMessageContaining("is not installed");
        assertRecordsAreDecoded(reader, lastHeight);
        assertThat(readFirstChange(lateReader, EventFilter.ALL).record()).isNull();
        assertThatThrownBy(() -> lateReader.listRecordTypes("notes"))
            .hasMessageContaining("is not installed");

        installJar(LATE_MEMBER, jarFile);
        assertThat(lateReader.runReport(query).json()).isEqualTo(reader.runReport(query).json());
        assertThat(reader.exportTransactionProof(first.transactionId(), TestCluster.TIMEOUT))
            .isNotEmpty();
      }
      cluster.assertConsistent();
      assertReplicaHasNotes();
    }
  }

  private void assertReplicaHasNotes() throws Exception {
    try (var server = new PostgresServer();
        LedgerReader reader =
            LedgerReader.open(cluster.getDirectory().getOrganizationPath(AUTHOR))) {
      String url = server.createDatabase("");
      cluster
          .runCommand(
              "replicate --as " + AUTHOR + " --to-height " + reader.fetchHeight() + " --jdbc-url",
              url)
          .assertSuccess();
      assertThat(
              PostgresServer.executeSql(url, "SELECT author, id, text FROM notes.note ORDER BY id"))
          .hasSize(3)
          .endsWith(AUTHOR + "|3|#wet corn");
    }
  }

  private static void assertReportHasPagesAndHeights(
      LedgerReader reader, ReportQuery query, long firstHeight) {
    String firstNote = formatNote("1", "Bin 4 is #wet");
    ReportPage page = reader.runReport(query.withRowLimit(1));
    assertThat(page.json()).isEqualTo(formatPage(2, firstNote));
    assertThat(reader.runReport(query.withCursor(page.nextCursor())).json())
        .isEqualTo(formatPage(2, formatNote("3", "#wet corn")));
    assertThat(reader.runReport(query.withHeight(firstHeight)).json())
        .isEqualTo(formatPage(1, firstNote));
  }

  private static void assertRecordsAreDecoded(LedgerReader reader, long height) {
    assertThat(readFirstChange(reader, EventFilter.ALL.withParties(Set.of(AUTHOR))).record())
        .isEqualTo(formatNote("1", "Bin 4 is #wet"));
    assertThat(reader.listRecordTypes("notes"))
        .extracting(RecordType::name)
        .containsExactly("note");
    assertThat(reader.readState(StateQuery.of("notes").withHeight(height)).rows())
        .extracting(StatePage.Row::record)
        .hasSize(3)
        .endsWith(formatNote("3", "#wet corn"));
  }

  private static TransactionContent.KeyChange readFirstChange(
      LedgerReader reader, EventFilter filter) {
    try (EventStream events = reader.openEvents(EventCursor.atEndOfBlock(0), filter)) {
      // The first block, which approves the contract, has no event.
      return Stream.generate(() -> events.pollEvent(TestCluster.TIMEOUT))
          .limit(3)
          .flatMap(Optional::stream)
          .findFirst()
          .orElseThrow()
          .content()
          .changes()
          .getFirst();
    }
  }

  private void installJar(String organization, Path jarFile) {
    ContractDeployment.installJar(cluster.getDirectory().getNode(organization + "-peer1"), jarFile);
  }

  private static Outcome.Committed addNote(
      LedgerClient client, ClientIdentity identity, String id, String text) {
    Outcome outcome =
        client
            .submit(
                Operation.of(identity, "notes", "add_note", Map.of("id", id, "text", text))
                    .withTimeout(TestCluster.TIMEOUT))
            .join();
    assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    return (Outcome.Committed) outcome;
  }

  private static String formatNote(String id, String text) {
    return "{\"author\":\"%s\",\"id\":\"%s\",\"text\":\"%s\"}".formatted(AUTHOR, id, text);
  }

  private static String formatPage(int count, String row) {
    return "{\"count\":%s,\"rows\":[%s]}".formatted(count, row);
  }
}

package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.EventFilter;
import org.wuhollow.client.reader.EventStream;
import org.wuhollow.client.reader.LedgerEvent;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.ProofVerifier;
import org.wuhollow.client.reader.ReportQuery;
import org.wuhollow.client.reader.StateQuery;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.QueryRequest;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionServiceGrpc;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.Transport;

class ReaderAccessTest {
  @TempDir private static Path directory;
  private static TestCluster cluster;
  private static LedgerClient client;
  private static LedgerReader adminReader;
  private static ClientIdentity admin;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster(directory.resolve("network"));
    cluster.startCluster("--orgs", "3", "--orderers", "1").assertSuccess();
    Path bank = cluster.getDirectory().getOrganizationPath("bank1");
    admin = ClientIdentity.load(bank, ClientIdentity.ADMIN_NAME);
    client = LedgerClient.open(bank);
    adminReader = LedgerReader.open(bank, client);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    adminReader.close();
    client.close();
  }

  @Test
  void revocationEndsOpenStreamsAndLaterReads() {
    LedgerReader reader = adminReader.withIdentity(enrollIdentity("leaver"));
    EventCursor cursor = EventCursor.atEndOfBlock(reader.fetchHeight());
    try (EventStream stream = reader.openEvents(cursor, EventFilter.ALL)) {
      Outcome.Committed opening = openAccount(admin, "before");
      assertThat(pollNextEvent(stream)).isPresent();

      commitOperation(Operation.of(admin, "identity", "revoke", Map.of("name", "leaver")));

      assertUnauthorized(() -> pollNextEvent(stream));
      assertUnauthorized(() -> reader.findBlock(1));
      assertUnauthorized(() -> reader.getReferenceStatus("any", 0));
      assertUnauthorized(
          () -> reader.exportTransactionProof(opening.transactionId(), TestCluster.TIMEOUT));
    }
    enrollIdentity("leaver");
    assertUnauthorized(() -> reader.findBlock(1));
  }

  /** Skips blocks without a valid transaction, such as one with a resubmitted bundle. */
  private static Optional<LedgerEvent> pollNextEvent(EventStream stream) {
    long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    while (true) {
      EventCursor cursor = stream.getCursor();
      Optional<LedgerEvent> event =
          stream.pollEvent(Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime())));
      if (event.isPresent()
          || stream.getCursor().equals(cursor)
          || System.nanoTime() - deadlineNanos >= 0) {
        return event;
      }
    }
  }

  @Test
  void tlsKeyAloneAndOtherMembersReadNothing() throws Exception {
    NetworkConfiguration configuration = client.getConfiguration();
    OrganizationDirectory trader = cluster.getDirectory().loadOrganization("trader1");
    try (Transport transport = trader.openTransport(() -> configuration)) {
      var ownPeer = transport.getChannel(configuration.findNode("trader1-peer1").getId());
      var otherPeer =
          trader
              .signAdminCredential(configuration.getNetworkId())
              .attachTo(transport.getChannel(configuration.findNode("bank1-peer1").getId()));
      var request = DeliverRequest.newBuilder().setStartHeight(1).build();
      for (var channel : List.of(ownPeer, otherPeer)) {
        var stub =
            DeliveryServiceGrpc.newBlockingStub(channel).withDeadlineAfter(TestCluster.TIMEOUT);
        assertThatThrownBy(stub.deliver(request)::next).hasMessageStartingWith("PERMISSION_DENIED");
        assertThatThrownBy(stub.deliverCommitted(request)::next)
            .hasMessageStartingWith("PERMISSION_DENIED");
      }
      var session = SessionServiceGrpc.newBlockingV2Stub(otherPeer).openSession();
      var _ =
          session.write(
              SessionRequest.newBuilder()
                  .setRequestId(1)
                  .setQuery(QueryRequest.getDefaultInstance())
                  .build());
      assertThat(session.read().getFailure().getCode()).isEqualTo(Failure.Code.UNAUTHORIZED);
    }
  }

  @Test
  void eventStreamsDoNotBlockReadsOfBlocks() {
    long height = openAccount(admin, "streams").height();
    List<EventStream> streams = new ArrayList<>();
    for (int index = 0; index < 64; index++) {
      streams.add(adminReader.openEvents(EventCursor.atEndOfBlock(height - 1), EventFilter.ALL));
      assertThat(streams.getLast().pollEvent(TestCluster.TIMEOUT)).isPresent();
    }
    assertThat(adminReader.findBlock(height)).isPresent();
    streams.forEach(EventStream::close);
  }

  @Test
  void everyAnswerOfAReaderRaisesItsClientsHeight() throws IOException {
    Outcome.Committed commit = openAccount(admin, "height");
    long height = commit.height();
    Path bank = cluster.getDirectory().getOrganizationPath("bank1");
    List<ToLongFunction<LedgerReader>> reads =
        List.of(
            reader -> reader.runReport(ReportQuery.of("grain", "accounts", Map.of())).height(),
            reader -> reader.getReferenceStatus("any", height).height(),
            LedgerReader::fetchHeight,
            reader -> reader.readState(StateQuery.of("grain").withHeight(height)).height(),
            reader -> reader.findVerdict(commit.transactionId()).orElseThrow().getHeight(),
            reader -> reader.findBlock(height).orElseThrow().summary().height(),
            reader -> {
              try (EventStream stream =
                  reader.openEvents(EventCursor.atEndOfBlock(0), EventFilter.ALL)) {
                var _ = stream.pollEvent(TestCluster.TIMEOUT);
                return stream.getCursor().height();
              }
            });
    for (ToLongFunction<LedgerReader> read : reads) {
      try (LedgerClient coldClient = LedgerClient.open(bank);
          LedgerReader reader = LedgerReader.open(bank, coldClient)) {
        assertThat(read.applyAsLong(reader))
            .isPositive()
            .isLessThanOrEqualTo(coldClient.getHeight());
      }
    }
  }

  @Test
  void reportAtATimeOmitsALaterConfigurationUpdate() throws IOException {
    long height = openAccount(admin, "idle").height();
    long timeMs = adminReader.findBlock(height).orElseThrow().summary().timeMs();
    NetworkConfiguration current = client.refreshConfiguration().join();
    Configuration.Builder next = current.getMessage().toBuilder();
    next.getLimitsBuilder().setMaxBundleTransactions(100);
    ByteString update = UpdateRules.createUpdate(current, next.build()).toByteString();
    var signed = SignedConfigurationUpdate.newBuilder().setUpdate(update);
    for (Organization member : current.getOrganizations()) {
      signed.addApprovals(
          UpdateRules.createApproval(
              current.getNetworkId(),
              update,
              member.getId(),
              cluster.getDirectory().loadOrganization(member.getName()).loadAdminKey()));
    }
    long updateHeight = client.submitConfigurationUpdate(signed.build()).join();

    ReportQuery query = ReportQuery.of("grain", "accounts", Map.of()).withMinHeight(updateHeight);
    assertThat(adminReader.runReport(query.withTime(Instant.ofEpochMilli(timeMs))).height())
        .isEqualTo(height);
  }

  @Test
  void refusesACursorAboveTheHead() {
    var cursor = new EventCursor(adminReader.fetchHeight() + 1, 0);
    assertThatThrownBy(() -> adminReader.openEvents(cursor, EventFilter.ALL))
        .hasMessageContaining("cursor " + cursor + " is above the ledger's height");
  }

  /** The SDK signs directly at first, then sends a delegation inline, and then names it. */
  @Test
  void provesEachFormOfAuthorizationAlsoAfterARevocation() {
    ClientIdentity teller = enrollIdentity("teller");
    List<Outcome.Committed> commits = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      commits.add(openAccount(teller, "proven" + index));
    }
    commitOperation(Operation.of(admin, "identity", "revoke", Map.of("name", "teller")));

    for (Outcome.Committed commit : commits) {
      byte[] proof =
          adminReader.exportTransactionProof(commit.transactionId(), TestCluster.TIMEOUT);
      assertThat(ProofVerifier.verifyProof(proof, adminReader.getGenesisHash()).height())
          .isEqualTo(commit.height());
    }
  }

  private static ClientIdentity enrollIdentity(String name) {
    SigningKey key = SigningKey.generate();
    commitOperation(
        Operation.of(
            admin,
            "identity",
            "enroll",
            Map.of("name", name, "public_key", key.getVerifyingKey().toHex(), "roles", "bank")));
    return new ClientIdentity(name, key);
  }

  private static Outcome.Committed openAccount(ClientIdentity identity, String account) {
    return commitOperation(
        Operation.of(
            identity, "grain", "open_account", Map.of("owner", "trader1", "account", account)));
  }

  private static Outcome.Committed commitOperation(Operation operation) {
    Outcome outcome = client.submit(operation.withTimeout(TestCluster.TIMEOUT)).join();
    assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    return (Outcome.Committed) outcome;
  }

  private static void assertUnauthorized(ThrowingCallable read) {
    assertThatThrownBy(read)
        .isInstanceOfSatisfying(
            LedgerException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNAUTHORIZED));
  }
}

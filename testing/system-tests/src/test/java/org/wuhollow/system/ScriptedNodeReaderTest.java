package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.BindableService;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.command.BundledDefinitions;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.EventFilter;
import org.wuhollow.client.reader.EventStream;
import org.wuhollow.client.reader.LedgerEvent;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.NodeHead;
import org.wuhollow.client.reader.ProofVerifier;
import org.wuhollow.client.reader.ReportQuery;
import org.wuhollow.client.reader.StateQuery;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Delta;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.csv.ImportKind;
import org.wuhollow.csv.WarehouseLedger;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeStatus;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.protocol.Attestation;
import org.wuhollow.protocol.AttestationRequest;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.InspectionServiceGrpc;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.ReferenceRequest;
import org.wuhollow.protocol.ReferenceResponse;
import org.wuhollow.protocol.ReportRequest;
import org.wuhollow.protocol.ReportResponse;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.SessionServiceGrpc;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.Statement;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.testsupport.ExpectedFailure;
import org.wuhollow.transport.ReaderCredential;
import org.wuhollow.transport.UpdatesFile;

/** A reader of bank1 against in-process nodes with scripted answers. */
final class ScriptedNodeReaderTest {
  private static final Hash ID = new Hash(1, 2, 3, 4);

  private final List<NodeContext> nodes = new ArrayList<>();
  private final AtomicInteger refusedStreamCount = new AtomicInteger();
  private ClusterDirectory cluster;
  private LedgerReader reader;
  private volatile boolean isSearchComplete;
  private volatile boolean isConfigurationRequested;

  @BeforeEach
  void openReader(@TempDir Path directory) throws IOException {
    cluster =
        NetworkGenerator.generate(
            directory,
            new NetworkSpecification()
                .setOrganizationCount(4)
                .setPeersPerOrganization(2)
                .setOrdererCount(1)
                .setContracts(BundledDefinitions.createDefinitions()));
    reader = LedgerReader.open(cluster.getOrganizationPath("bank1"));
  }

  @AfterEach
  void closeNodes() {
    reader.close();
    nodes.forEach(NodeContext::close);
  }

  @Test
  void stateNamesTheReleaseIfNoPeerHasTheCall() throws IOException {
    startNode("bank1-peer1", createHeadService(encodeHeader(1)));
    startNode("bank1-peer2", createHeadService(encodeHeader(1)));

    assertThatThrownBy(() -> reader.readState(StateQuery.of("grain").withHeight(1)))
        .hasMessageStartingWith("every peer of the organization runs a release before 0.4.0");
  }

  @Test
  void malformedHeadAffectsOnlyItsNode() throws IOException {
    startNode("bank1-peer1", createHeadService(encodeHeader(1)));
    startNode("trader1-peer1", createHeadService(ByteString.copyFrom(new byte[] {1})));

    assertThat(reader.fetchHeads())
        .hasSize(9)
        .filteredOn(head -> head.name().equals("trader1-peer1"))
        .extracting(NodeHead::state)
        .containsExactly(NodeHead.State.DOWN);
  }

  @Test
  void recoveringPeerWithACurrentLedgerServesOnlyReads() throws IOException {
    startNode("bank1-peer1", createHeadService(encodeHeader(1)));

    assertThat(reader.fetchHeads())
        .extracting(NodeHead::state)
        .containsOnlyOnce(NodeHead.State.RECOVERING);
    assertThatThrownBy(reader::requireServingPeer).hasMessageContaining("recovering");
    assertThat(reader.fetchHeight()).isEqualTo(1);

    nodes.getFirst().setStatusSupplier(() -> new NodeStatus(true, 1, null, false, Map.of()));

    assertThat(reader.fetchHeads())
        .extracting(NodeHead::state)
        .containsOnlyOnce(NodeHead.State.READY);
    reader.requireServingPeer();
  }

  @Test
  void pausedPeerDelaysTheReadinessCheckByLessThanAnAnswerLasts() throws IOException {
    var firstTimeoutMs = new CompletableFuture<Long>();
    startNode(
        "bank1-peer1",
        new DeliveryServiceGrpc.DeliveryServiceImplBase() {
          @Override
          public void getHead(HeadRequest request, StreamObserver<HeadResponse> responses) {
            firstTimeoutMs.complete(
                Context.current().getDeadline().timeRemaining(TimeUnit.MILLISECONDS));
          }
        });
    startNode("bank1-peer2", createHeadService(encodeHeader(1)));
    nodes.getLast().setStatusSupplier(() -> new NodeStatus(true, 1, null, false, Map.of()));

    assertThat(reader.requireServingPeer()).isEqualTo(NodeHead.State.READY);
    assertThat(firstTimeoutMs.getNow(0L)).isLessThan(3_000);
  }

  @Test
  void acceptsACursorThatOnlyTheOwnPeerHasNotReached() throws IOException {
    startNode("bank1-peer1", createHeadService(encodeHeader(1)));
    startNode("orderer1", createHeadService(encodeHeader(2)));

    try (EventStream stream = reader.openEvents(new EventCursor(2, 0), EventFilter.ALL)) {
      assertThat(stream.getCursor()).isEqualTo(new EventCursor(2, 0));
    }
  }

  @Test
  void streamWaitsForBlocksThatNoOwnPeerHoldsYet() throws IOException {
    startNode("bank1-peer1", createHeadService(encodeHeader(9)));
    startNode("bank1-peer2", createHeadService(encodeHeader(9)));

    try (EventStream stream = reader.openEvents(new EventCursor(1, 0), EventFilter.ALL)) {
      while (refusedStreamCount.get() < 4
          || !stream.findFailure().orElse("").contains("OUT_OF_RANGE")) {
        assertThat(stream.pollEvent(Duration.ofMillis(300))).isEmpty();
      }
      assertThat(stream.getCursor()).isEqualTo(new EventCursor(1, 0));
    }
  }

  @Test
  void streamsThatWaitForOfflineBlocksStopNoOtherStream() throws Exception {
    int firstOnlineHeight = 70;
    StoredBlock onlineBlock = createBlock(firstOnlineHeight, List.of(1));
    StoredBlock head = createBlock(firstOnlineHeight + 1, List.of(1));
    startNode(
        "bank1-peer1",
        new DeliveryServiceGrpc.DeliveryServiceImplBase() {
          @Override
          public void deliverCommitted(DeliverRequest request, StreamObserver<StoredBlock> blocks) {
            if (request.getStartHeight() < firstOnlineHeight) {
              blocks.onError(Status.OUT_OF_RANGE.asException());
            } else if (request.getStartHeight() == firstOnlineHeight) {
              blocks.onNext(onlineBlock);
            }
          }

          @Override
          public void getHead(HeadRequest request, StreamObserver<HeadResponse> responses) {
            var response = HeadResponse.newBuilder().setIsCurrent(true);
            responses.onNext(response.setHead(head.getBlock().getSignedHeader()).build());
            responses.onCompleted();
          }
        });
    assertThat(reader.fetchHeight()).isEqualTo(firstOnlineHeight + 1);
    List<EventStream> streams = new ArrayList<>();
    try {
      for (int height = 0; height < firstOnlineHeight; height++) {
        streams.add(reader.openEvents(EventCursor.atEndOfBlock(height), EventFilter.ALL));
      }
      streams.subList(0, 64).forEach(stream -> stream.pollEvent(Duration.ZERO));

      assertThat(streams.getLast().pollEvent(TestCluster.TIMEOUT)).isPresent();
    } finally {
      streams.forEach(EventStream::close);
    }
  }

  @Test
  void pollWithoutATimeoutLeavesAPeerThatIsBehind() throws Exception {
    startNode("bank1-peer1", createBlockService(List.of()));
    startNode("bank1-peer2", createBlockService(List.of(createBlock(1))));

    try (EventStream stream = reader.openEvents(EventCursor.atEndOfBlock(0), EventFilter.ALL)) {
      pollUntil(() -> stream.pollEvent(Duration.ZERO).isPresent());
    }
  }

  @Test
  void failingPeerMakesAStreamFetchTheConfiguration() throws Exception {
    startNode("bank1-peer1", createSessionService());

    try (EventStream stream = reader.openEvents(EventCursor.atEndOfBlock(0), EventFilter.ALL)) {
      pollUntil(() -> stream.pollEvent(Duration.ZERO).isEmpty() && isConfigurationRequested);
    }
  }

  @Test
  void cursorPassesEachOfManyBlocksThatArriveTogether() throws IOException {
    var random = new Random(7);
    List<StoredBlock> blocks = new ArrayList<>();
    List<EventCursor> expectedCursors = new ArrayList<>();
    for (int height = 1; height <= 400; height++) {
      // Some blocks have no transaction, and some several segments.
      int transactionCount = random.nextInt(40) == 0 ? 20_000 : random.nextInt(4);
      List<Integer> creatorIds = new ArrayList<>();
      for (int index = 0; index < transactionCount; index++) {
        creatorIds.add(random.nextInt(transactionCount + 2) == 0 ? 2 : 1);
        if (creatorIds.getLast() == 2) {
          expectedCursors.add(new EventCursor(height, index));
        }
      }
      expectedCursors.add(EventCursor.atEndOfBlock(height));
      blocks.add(createBlock(height, creatorIds));
    }
    startNode("bank1-peer1", createBlockService(blocks));
    EventFilter filter =
        EventFilter.ALL.withParties(Set.of(reader.getConfiguration().getOrganizationName(2)));

    // The second stream makes the feed cache its blocks.
    try (EventStream first = reader.openEvents(EventCursor.START, filter);
        EventStream second = reader.openEvents(EventCursor.START, filter)) {
      assertThat(readCursors(first, blocks.size())).isEqualTo(expectedCursors);
      assertThat(readCursors(second, blocks.size())).isEqualTo(expectedCursors);
    }
    EventCursor start =
        expectedCursors.stream()
            .skip(50)
            .filter(cursor -> !cursor.isEndOfBlock())
            .findFirst()
            .orElseThrow();
    try (EventStream resumed = reader.openEvents(start, filter)) {
      assertThat(readCursors(resumed, blocks.size()))
          .isEqualTo(
              expectedCursors.subList(expectedCursors.indexOf(start) + 1, expectedCursors.size()));
    }
  }

  /** Returns the cursors of the events, and of each end of a block at which the stream stops. */
  private static List<EventCursor> readCursors(EventStream stream, long endHeight) {
    List<EventCursor> cursors = new ArrayList<>();
    while (!stream.getCursor().equals(EventCursor.atEndOfBlock(endHeight))) {
      EventCursor previous = stream.getCursor();
      stream.pollEvent(TestCluster.TIMEOUT).ifPresent(event -> cursors.add(event.cursor()));
      assertThat(stream.getCursor()).isNotEqualTo(previous);
      assertThat(stream.findBlockTimeMs()).hasValue(stream.getCursor().height());
      if (stream.getCursor().isEndOfBlock()) {
        cursors.add(stream.getCursor());
      }
    }
    return cursors;
  }

  @Test
  void streamsShareOneSubscriptionAndWaitForNoSlowOne() throws IOException {
    List<Integer> creatorIds = new ArrayList<>(Collections.nCopies(30_000, 1));
    creatorIds.set(3, 2);
    creatorIds.set(15_000, 2);
    var subscriptionCount = new AtomicInteger();
    startNode(
        "bank1-peer1",
        new DeliveryServiceGrpc.DeliveryServiceImplBase() {
          @Override
          public void deliverCommitted(
              DeliverRequest request, StreamObserver<StoredBlock> responses) {
            subscriptionCount.incrementAndGet();
            responses.onNext(createBlock(creatorIds));
          }
        });
    EventFilter filter =
        EventFilter.ALL.withParties(Set.of(reader.getConfiguration().getOrganizationName(2)));
    Function<LedgerEvent, ByteString> encoder =
        event -> ByteString.copyFromUtf8(event.cursor().toString());

    try (EventStream slow = reader.openEvents(EventCursor.START, EventFilter.ALL);
        EventStream narrow = reader.openEvents(EventCursor.START, filter);
        EventStream twin = reader.openEvents(EventCursor.START, filter)) {
      assertThat(slow.pollEvent(TestCluster.TIMEOUT)).isPresent();
      ByteString first = narrow.pollEncodedEvent(TestCluster.TIMEOUT, encoder).orElseThrow();
      assertThat(twin.pollEncodedEvent(TestCluster.TIMEOUT, encoder)).containsSame(first);
      assertThat(narrow.getCursor()).isEqualTo(new EventCursor(1, 3));
      assertThat(narrow.pollEvent(Duration.ZERO).map(LedgerEvent::cursor))
          .contains(new EventCursor(1, 15_000));
      assertThat(narrow.getCursor()).isEqualTo(EventCursor.atEndOfBlock(1));

      for (int index = 1; index < creatorIds.size(); index++) {
        assertThat(slow.pollEvent(Duration.ZERO).map(LedgerEvent::cursor))
            .contains(new EventCursor(1, index));
      }
      assertThat(subscriptionCount).hasValue(1);
    }
    try (EventStream stream = reader.openEvents(new EventCursor(1, 14_999), filter)) {
      assertThat(stream.pollEvent(TestCluster.TIMEOUT).map(LedgerEvent::cursor))
          .contains(new EventCursor(1, 15_000));
    }
  }

  /** Up to the activation of rules version 5, each chain gives this cursor at this position. */
  @Test
  @ExpectedFailure("a cursor without a block's hash does not name its chain")
  void cursorWithoutAHashFromADiscardedChainIsRefused() throws IOException {
    startNode(
        "bank1-peer1",
        createBlockService(List.of(createBlock(1, List.of(1, 1)), createBlock(2, List.of(1)))));

    try (EventStream stream = reader.openEvents(EventCursor.parse("1:0"), EventFilter.ALL)) {
      assertThatThrownBy(() -> stream.pollEvent(TestCluster.TIMEOUT))
          .hasMessageContaining("discarded chain");
    }
  }

  @Test
  void cursorOfAnotherChainIsRefused() throws IOException {
    startNode(
        "bank1-peer1",
        createBlockService(List.of(createBlock(1, List.of(1, 1)), createBlock(2, List.of(1)))));
    List<EventCursor> cursors;
    try (EventStream stream = reader.openEvents(EventCursor.START, EventFilter.ALL)) {
      cursors = readCursors(stream, 1);
    }
    assertThat(cursors)
        .hasSize(3)
        .allMatch(cursor -> cursor.toString().matches("1:[0-9]+:[0-9a-f]{16}"));

    for (EventCursor cursor : cursors) {
      for (EventCursor accepted :
          List.of(EventCursor.parse(cursor.toString()), new EventCursor(1, cursor.index()))) {
        try (EventStream stream = reader.openEvents(accepted, EventFilter.ALL)) {
          assertThat(readCursors(stream, 2)).contains(new EventCursor(2, 0));
        }
      }
      try (EventStream stream = reader.openEvents(cursor.withBlockHash(ID), EventFilter.ALL)) {
        assertThatThrownBy(() -> stream.pollEvent(TestCluster.TIMEOUT))
            .hasMessageContaining("discarded chain");
      }
    }
  }

  @Test
  void runningStreamEndsAtABlockOfAnotherChain() throws Exception {
    var subscription = new CompletableFuture<StreamObserver<StoredBlock>>();
    startNode(
        "bank1-peer1",
        new DeliveryServiceGrpc.DeliveryServiceImplBase() {
          @Override
          public void deliverCommitted(
              DeliverRequest request, StreamObserver<StoredBlock> responses) {
            responses.onNext(createBlock(1));
            subscription.complete(responses);
          }
        });
    StoredBlock.Builder foreign = createBlock(2, List.of(1)).toBuilder();
    foreign
        .getBlockBuilder()
        .getSignedHeaderBuilder()
        .setHeader(
            new BlockHeader(BlockHeader.Kind.BATCHES, 2, 0, 2, ID, List.of(ID), ByteString.EMPTY)
                .encode());

    try (EventStream stream = reader.openEvents(EventCursor.START, EventFilter.ALL)) {
      assertThat(stream.pollEvent(TestCluster.TIMEOUT)).isPresent();
      subscription.join().onNext(foreign.build());

      assertThatThrownBy(() -> stream.pollEvent(TestCluster.TIMEOUT))
          .hasMessageContaining("discarded chain");
    }
  }

  @Test
  void reportAsOfAPastTimeWaitsForTheBlocksThatItsPeerLacks() throws Exception {
    startNode("orderer1", createHeadService(encodeHeader(2)));
    startNode(
        "bank1-peer1",
        new InspectionServiceGrpc.InspectionServiceImplBase() {
          @Override
          public void runReport(ReportRequest request, StreamObserver<ReportResponse> responses) {
            responses.onNext(
                ReportResponse.newBuilder()
                    .setHeight(Math.max(1, request.getMinHeight()))
                    .setAsOfMs(request.getAsOfMs())
                    .setHasOpenTime(true)
                    .build());
            responses.onCompleted();
          }
        });
    ReportQuery query =
        ReportQuery.of("grain", "accounts", Map.of()).withTime(Instant.ofEpochMilli(5));

    // On a busy machine, the orderer's head can miss the check's timeout of 1 s.
    pollUntil(() -> reader.runReport(query).height() == 2);
  }

  @Test
  void filterMatchesAMemberThatWasRemovedLater() throws IOException {
    NetworkConfiguration genesis = reader.getConfiguration();
    int leaverId = genesis.findOrganization("shipper1").getId();
    Configuration next =
        genesis.getMessage().toBuilder()
            .clearOrganizations()
            .addAllOrganizations(
                genesis.getOrganizations().stream()
                    .filter(member -> member.getId() != leaverId)
                    .toList())
            .clearPeers()
            .addAllPeers(
                genesis.getPeers().stream()
                    .filter(peer -> peer.getOrganizationId() != leaverId)
                    .toList())
            .build();
    NetworkConfiguration withoutLeaver = applyUpdate(genesis, next);
    UpdatesFile.writeUpdates(cluster.getOrganizationPath("bank1"), withoutLeaver);
    startNode(
        "bank1-peer1", createBlockService(List.of(createBlock(leaverId))), createSessionService());
    var filter = new EventFilter(Set.of(), Set.of(), Set.of("shipper1"), Set.of(), Set.of());

    try (LedgerReader laterReader = LedgerReader.open(cluster.getOrganizationPath("bank1"));
        EventStream stream = laterReader.openEvents(EventCursor.atEndOfBlock(0), filter)) {
      assertThat(stream.pollEvent(TestCluster.TIMEOUT)).isPresent();
      var deposit =
          new TransactionResult(
              0,
              0,
              OrganizationSet.of(1),
              List.of(
                  new KeyEntry(
                      StateKeys.create(
                          genesis.findContract("grain").getId(),
                          GrainKeys.buildAccountKey(1, leaverId, "USD", "main")),
                      KeyEntry.NOT_READ,
                      new Change.Add(List.of(new Delta(5, 0, Long.MAX_VALUE))))),
              List.of(),
              List.of(),
              ByteString.EMPTY);
      assertThat(laterReader.decodeChanges(deposit, TestCluster.TIMEOUT).getFirst().record())
          .contains("\"owner\":\"shipper1\"");

      int newId = next.getNextOrganizationId();
      NetworkConfiguration withNamesake =
          applyUpdate(
              withoutLeaver,
              next.toBuilder()
                  .addOrganizations(genesis.findOrganization(leaverId).toBuilder().setId(newId))
                  .setNextOrganizationId(newId + 1)
                  .build());
      UpdatesFile.writeUpdates(cluster.getOrganizationPath("bank1"), withNamesake);
      try (LedgerReader lastReader = LedgerReader.open(cluster.getOrganizationPath("bank1"))) {
        assertThat(lastReader.decodeChanges(deposit, TestCluster.TIMEOUT).getFirst().record())
            .contains("\"owner\":\"" + leaverId + "\"");
        try (EventStream all = lastReader.openEvents(EventCursor.START, EventFilter.ALL)) {
          assertThat(all.pollEvent(TestCluster.TIMEOUT).orElseThrow().content().organization())
              .isEqualTo(Integer.toString(leaverId));
        }
      }
      assertThat(withoutLeaver.listFormerOrganizationNames()).containsExactly("shipper1");
      assertThat(withNamesake.listFormerOrganizationNames())
          .containsExactly(Integer.toString(leaverId));
    }
  }

  @Test
  void transactionIsAbsentOnlyAfterACompleteSearch() throws IOException {
    startNode("bank1-peer1", createSessionService());

    assertThatThrownBy(() -> reader.findTransaction(ID))
        .isInstanceOfSatisfying(
            LedgerException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    isSearchComplete = true;
    assertThat(reader.findTransaction(ID)).isEmpty();
  }

  @Test
  void failingPeerMakesTheReaderFetchTheConfiguration() throws IOException {
    startNode(
        "bank1-peer1",
        createSessionService(),
        createReferenceService(() -> isConfigurationRequested ? Status.OK : Status.UNAVAILABLE));

    assertThat(reader.getReferenceStatus("r", 0).height()).isEqualTo(1);
  }

  @Test
  void answerThatNeedsOverTenSecondsGetsALongerAttempt() throws IOException {
    startNode(
        "bank1-peer1",
        createReferenceService(
            () ->
                Context.current().getDeadline().timeRemaining(TimeUnit.SECONDS) > 10
                    ? Status.OK
                    : Status.DEADLINE_EXCEEDED));

    assertThat(reader.getReferenceStatus("r", 0).height()).isEqualTo(1);
  }

  @Test
  void proofExportLeavesARelayThatFails() throws IOException {
    startNode("bank1-peer1", createSessionService(), createAttestationService(false));
    startNode("bank1-peer2", createSessionService(), createAttestationService(true));

    byte[] proof =
        reader.exportReportProof(ReportQuery.of("grain", "receipt", Map.of()).withHeight(1));

    assertThat(ProofVerifier.verifyProof(proof, reader.getGenesisHash()).signers())
        .hasSizeGreaterThan(1);
  }

  @Test
  void proofExportLeavesALaggingRelayThatDeniesTheIdentity() throws IOException {
    ReaderCredential formerCredential =
        cluster.loadOrganization("trader1").signAdminCredential(reader.getGenesisHash());
    BindableService attestations = createAttestationService(true);
    startNode(
        "bank1-peer1",
        createSessionService(),
        createHeadService(encodeHeader(1)),
        () -> ServerInterceptors.intercept(attestations, createCredentialCheck(formerCredential)));
    startNode(
        "bank1-peer2",
        createSessionService(),
        createHeadService(encodeHeader(2)),
        createAttestationService("bank1-peer2", true));
    for (String name : List.of("trader1-peer1", "warehouse1-peer1", "shipper1-peer1")) {
      startNode(name, createHeadService(encodeHeader(2)));
    }

    byte[] proof =
        reader.exportReportProof(
            ReportQuery.of("grain", "receipt", Map.of())
                .withHeight(1)
                .withTimeout(TestCluster.TIMEOUT));

    assertThat(ProofVerifier.verifyProof(proof, reader.getGenesisHash()).signers())
        .hasSizeGreaterThan(1);
  }

  @Test
  void followsARotatedAdminKey() throws IOException {
    Path keys = cluster.getOrganizationPath("bank1").resolve("keys");
    Files.copy(
        cluster.getOrganizationPath("trader1").resolve("keys/admin.key"),
        keys.resolve("admin.key"),
        StandardCopyOption.REPLACE_EXISTING);
    ReaderCredential expected =
        cluster.loadOrganization("bank1").signAdminCredential(reader.getGenesisHash());
    startNode(
        "bank1-peer1",
        createHeadService(encodeHeader(1)),
        () ->
            ServerInterceptors.intercept(
                createReferenceService(() -> Status.OK), createCredentialCheck(expected)));

    assertThat(reader.getReferenceStatus("r", 0).height()).isEqualTo(1);
  }

  @Test
  void streamWaitsForTheActivationOfARotatedAdminKey() throws Exception {
    ReaderCredential expected =
        cluster.loadOrganization("trader1").signAdminCredential(reader.getGenesisHash());
    for (String peer : List.of("bank1-peer1", "bank1-peer2")) {
      startNode(
          peer,
          () ->
              ServerInterceptors.intercept(
                  createBlockService(List.of(createBlock(1))), createCredentialCheck(expected)));
    }

    try (EventStream stream = reader.openEvents(EventCursor.atEndOfBlock(0), EventFilter.ALL)) {
      assertThat(stream.pollEvent(Duration.ofSeconds(2))).isEmpty();
      Files.copy(
          cluster.getOrganizationPath("trader1").resolve("keys/admin.key"),
          cluster.getOrganizationPath("bank1").resolve("keys/admin.key"),
          StandardCopyOption.REPLACE_EXISTING);
      assertThat(stream.pollEvent(TestCluster.TIMEOUT)).isPresent();
    }
  }

  @Test
  void deniedStreamTakesNoBlockFromALaggingPeer() throws Exception {
    ReaderCredential otherCredential =
        cluster.loadOrganization("trader1").signAdminCredential(reader.getGenesisHash());
    startNode(
        "bank1-peer1",
        () ->
            ServerInterceptors.intercept(
                createHeadService(encodeHeader(2)), createCredentialCheck(otherCredential)));
    assertThat(reader.fetchHeight()).isEqualTo(2);

    try (EventStream stream = reader.openEvents(EventCursor.atEndOfBlock(0), EventFilter.ALL)) {
      pollUntil(
          () ->
              stream.pollEvent(Duration.ZERO).isEmpty()
                  && stream.findFailure().orElse("").contains("PERMISSION_DENIED"));
      startNode("bank1-peer2", createBlockService(List.of(createBlock(1))));

      assertThatThrownBy(() -> stream.pollEvent(TestCluster.TIMEOUT))
          .isInstanceOfSatisfying(
              LedgerException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNAUTHORIZED));
    }
  }

  @Test
  void importStartsAtTheHighestOwnPeer() throws Exception {
    startNode("bank1-peer1", createHeadService(encodeHeader(1)), createWarehouseService(1));
    startNode("bank1-peer2", createHeadService(encodeHeader(2)), createWarehouseService(2));
    // A first connection can take longer than a head request's timeout.
    pollUntil(() -> reader.fetchHighestHeight() == 2);
    ClientIdentity admin = ClientIdentity.load(cluster.loadOrganization("bank1"), "admin");

    // Each client starts at a random peer.
    for (int clientIndex = 0; clientIndex < 8; clientIndex++) {
      try (LedgerClient client = LedgerClient.open(cluster.getOrganizationPath("bank1"))) {
        var ledger =
            new WarehouseLedger(client, reader, admin, ImportKind.TICKETS, TestCluster.TIMEOUT);
        assertThat(ledger.fetchWarehouses().getFirst().unitsBySite()).containsOnlyKeys("site2");
        assertThat(client.getHeight()).isEqualTo(2);
      }
    }
  }

  @Test
  void streamReportsASilentPeer() throws Exception {
    startNode(
        "bank1-peer1",
        new DeliveryServiceGrpc.DeliveryServiceImplBase() {
          @Override
          public void deliverCommitted(
              DeliverRequest request, StreamObserver<StoredBlock> responses) {}
        });

    try (EventStream stream = reader.openEvents(EventCursor.atEndOfBlock(0), EventFilter.ALL)) {
      pollUntil(
          () ->
              stream.pollEvent(Duration.ZERO).isEmpty()
                  && stream.findFailure().orElse("").contains("does not answer"));
    }
  }

  private NetworkConfiguration applyUpdate(NetworkConfiguration current, Configuration next)
      throws IOException {
    var update =
        SignedConfigurationUpdate.newBuilder()
            .setUpdate(UpdateRules.createUpdate(current, next).toByteString());
    Set<Organization> members = new LinkedHashSet<>(current.getOrganizations());
    members.addAll(next.getOrganizationsList());
    for (Organization member : members) {
      update.addApprovals(
          UpdateRules.createApproval(
              current.getNetworkId(),
              update.getUpdate(),
              member.getId(),
              cluster.loadOrganization(member.getName()).loadAdminKey()));
    }
    return current.applyUpdate(update.build());
  }

  private void startNode(String name, BindableService... services) throws IOException {
    nodes.add(NodeContext.open(cluster.getNode(name)));
    nodes.getLast().startServer(List.of(services));
  }

  private static ServerInterceptor createCredentialCheck(ReaderCredential expected) {
    return new ServerInterceptor() {
      @Override
      public <Q, R> ServerCall.Listener<Q> interceptCall(
          ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        // A peer serves its head without a credential.
        if (expected.equals(ReaderCredential.fromHeaders(headers))
            || "GetHead".equals(call.getMethodDescriptor().getBareMethodName())) {
          return next.startCall(call, headers);
        }
        call.close(Status.PERMISSION_DENIED, new Metadata());
        return new ServerCall.Listener<>() {};
      }
    };
  }

  /** The block's time equals its height. */
  private static ByteString encodeHeader(long height) {
    ByteString header = ByteString.EMPTY;
    for (long current = 1; current <= height; current++) {
      Hash previousHash = current == 1 ? ID : BlockHeader.computeHash(header);
      header =
          new BlockHeader(
                  BlockHeader.Kind.BATCHES,
                  current,
                  0,
                  current,
                  previousHash,
                  List.of(ID),
                  ByteString.EMPTY)
              .encode();
    }
    return header;
  }

  private BindableService createHeadService(ByteString header) {
    return new DeliveryServiceGrpc.DeliveryServiceImplBase() {
      @Override
      public void deliverCommitted(DeliverRequest request, StreamObserver<StoredBlock> responses) {
        refusedStreamCount.incrementAndGet();
        responses.onError(Status.OUT_OF_RANGE.asException());
      }

      @Override
      public void getHead(HeadRequest request, StreamObserver<HeadResponse> responses) {
        responses.onNext(
            HeadResponse.newBuilder()
                .setIsCurrent(true)
                .setHead(SignedHeader.newBuilder().setHeader(header))
                .build());
        responses.onCompleted();
      }
    };
  }

  private static void pollUntil(BooleanSupplier condition) throws InterruptedException {
    for (int pollCount = 0; !condition.getAsBoolean(); pollCount++) {
      assertThat(pollCount).isLessThan(600);
      Thread.sleep(100);
    }
  }

  private static StoredBlock createBlock(int creatorId) {
    return createBlock(List.of(creatorId));
  }

  private static StoredBlock createBlock(List<Integer> creatorIds) {
    return createBlock(1, creatorIds);
  }

  /** Returns a block with a valid transaction of each creator. */
  private static StoredBlock createBlock(long height, List<Integer> creatorIds) {
    List<ByteString> bundles = new ArrayList<>();
    for (int creatorId : creatorIds) {
      var entry =
          new BundleEntry.Transaction(
              ByteString.copyFrom(new byte[16]),
              new Proposal(creatorId, "admin", 0, 0, List.of(), ByteString.EMPTY, 0, 1).encode(),
              ByteString.copyFrom(new byte[64]),
              ByteString.EMPTY);
      bundles.add(new Bundle(List.of(entry), List.of()).encode());
    }
    byte[] flags = new byte[bundles.size()];
    Arrays.fill(flags, (byte) ValidityFlag.VALID_VALUE);
    var block = StoredBlock.newBuilder().setFlags(ByteString.copyFrom(flags));
    block
        .getBlockBuilder()
        .addPayloads(Batches.encode(bundles))
        .getSignedHeaderBuilder()
        .setHeader(encodeHeader(height));
    return block.build();
  }

  /** Keeps each stream open after {@code blocks}. */
  private static BindableService createBlockService(List<StoredBlock> blocks) {
    return new DeliveryServiceGrpc.DeliveryServiceImplBase() {
      @Override
      public void deliverCommitted(DeliverRequest request, StreamObserver<StoredBlock> responses) {
        blocks.stream().skip(request.getStartHeight() - 1).forEach(responses::onNext);
      }

      @Override
      public void getHead(HeadRequest request, StreamObserver<HeadResponse> responses) {
        var head = HeadResponse.newBuilder().setIsCurrent(true);
        blocks.forEach(block -> head.setHead(block.getBlock().getSignedHeader()));
        responses.onNext(head.build());
        responses.onCompleted();
      }
    };
  }

  private static BindableService createReferenceService(Supplier<Status> statuses) {
    return new InspectionServiceGrpc.InspectionServiceImplBase() {
      @Override
      public void findReference(
          ReferenceRequest request, StreamObserver<ReferenceResponse> responses) {
        Status status = statuses.get();
        if (status.isOk()) {
          responses.onNext(ReferenceResponse.newBuilder().setHeight(1).build());
          responses.onCompleted();
        } else {
          responses.onError(status.asException());
        }
      }
    };
  }

  @Test
  void proofExportAppliesItsTimeoutToItsLookups() {
    Duration timeout = Duration.ofMillis(321);

    assertThatThrownBy(() -> reader.exportTransactionProof(ID, timeout))
        .hasMessageContaining("timed out after 321 ms");
    assertThatThrownBy(
            () ->
                reader.exportReportProof(
                    ReportQuery.of("grain", "receipt", Map.of()).withTimeout(timeout)))
        .hasMessageContaining("timed out after 321 ms");
  }

  private BindableService createAttestationService(boolean canRelay) throws IOException {
    return createAttestationService("bank1-peer1", canRelay);
  }

  private BindableService createAttestationService(String ownName, boolean canRelay)
      throws IOException {
    NetworkConfiguration configuration = reader.getConfiguration();
    Map<Integer, SigningKey> keysById = new HashMap<>();
    for (NodeDefinition peer : configuration.getPeers()) {
      keysById.put(peer.getId(), cluster.getNode(peer.getName()).loadSigningKey());
    }
    int ownId = configuration.findNode(ownName).getId();
    ByteString statement =
        Statement.newBuilder()
            .setConfigurationHash(configuration.getHash().toByteString())
            .setBlockHash(ID.toByteString())
            .setReport(Statement.ReportAnswer.getDefaultInstance())
            .build()
            .toByteString();
    return new InspectionServiceGrpc.InspectionServiceImplBase() {
      @Override
      public void attest(AttestationRequest request, StreamObserver<Attestation> responses) {
        if (request.getSignerId() != 0 && !canRelay) {
          responses.onError(Status.UNAVAILABLE.asException());
          return;
        }
        int signerId = request.getSignerId() == 0 ? ownId : request.getSignerId();
        ByteString signature =
            keysById
                .get(signerId)
                .sign(SignatureDomain.ATTESTATION, configuration.getNetworkId(), statement);
        responses.onNext(
            Attestation.newBuilder().setStatement(statement).setSignature(signature).build());
        responses.onCompleted();
      }
    };
  }

  /** Answers each query with one site, whose name ends in {@code height}. */
  private static BindableService createWarehouseService(long height) {
    var sites = ByteString.copyFromUtf8("{\"sites\":[{\"site\":\"site" + height + "\"}]}");
    return createSessionService(
        (request, response) -> {
          response.setHeight(height);
          if (request.getMinHeight() > height) {
            response.getFailureBuilder().setCode(Failure.Code.BEHIND);
          } else if (request.hasQuery()) {
            response.getQueryBuilder().addOutcomesBuilder().setValue(sites);
          }
        });
  }

  private BindableService createSessionService() {
    return createSessionService(
        (request, response) -> {
          isConfigurationRequested = request.hasConfiguration();
          response.getStatusBuilder().addStatusesBuilder().setIsSearchComplete(isSearchComplete);
        });
  }

  private static BindableService createSessionService(
      BiConsumer<SessionRequest, SessionResponse.Builder> handler) {
    return new SessionServiceGrpc.SessionServiceImplBase() {
      @Override
      public StreamObserver<SessionRequest> openSession(StreamObserver<SessionResponse> responses) {
        return new StreamObserver<>() {
          @Override
          public void onNext(SessionRequest request) {
            var response = SessionResponse.newBuilder().setRequestId(request.getRequestId());
            handler.accept(request, response);
            responses.onNext(response.build());
          }

          @Override
          public void onError(Throwable error) {}

          @Override
          public void onCompleted() {}
        };
      }
    };
  }
}

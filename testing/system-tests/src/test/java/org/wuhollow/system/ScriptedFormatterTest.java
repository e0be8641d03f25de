package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.command.BundledDefinitions;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.EventFilter;
import org.wuhollow.client.reader.EventStream;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.StatePage;
import org.wuhollow.client.reader.StateQuery;
import org.wuhollow.contract.RecordType;
import org.wuhollow.contract.RecordType.FieldType;
import org.wuhollow.contract.spi.RecordTypeCodec;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Event;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.ContractServiceGrpc;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.FormatRecordsRequest;
import org.wuhollow.protocol.FormatRecordsResponse;
import org.wuhollow.protocol.FormatterSelector;
import org.wuhollow.protocol.InspectionServiceGrpc;
import org.wuhollow.protocol.RecordTypes;
import org.wuhollow.protocol.ReplacedValuesRequest;
import org.wuhollow.protocol.ReplacedValuesResponse;
import org.wuhollow.protocol.StateScanRequest;
import org.wuhollow.protocol.StateScanResponse;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;

/**
 * A reader against a peer whose installed formatter fails as scripted. The value of a record is the
 * name of its recipient.
 */
final class ScriptedFormatterTest {
  private static final int CONTRACT_ID = 2;
  private static final int ROW_COUNT = 8;
  private static final String POISON = "poison";
  private static final EventFilter TRADER = EventFilter.ALL.withParties(Set.of("trader1"));

  private final List<BundleEntry.Transaction> transactions = new ArrayList<>();
  private volatile Function<FormatRecordsRequest, Status> formatterStatus = _ -> Status.OK;
  private volatile ReplacedValuesResponse.Value replacedValue =
      ReplacedValuesResponse.Value.getDefaultInstance();
  @TempDir private Path directory;
  private ClusterDirectory cluster;
  private NodeContext peer;
  private LedgerReader reader;

  @BeforeEach
  void startSolePeer() throws IOException {
    startPeer(1);
  }

  /** Of four peers, 2 and 3 are the default ones. Only the first runs. */
  private void startPeer(int peerCount) throws IOException {
    List<ContractDefinition> contracts = new ArrayList<>(BundledDefinitions.createDefinitions());
    contracts.add(
        contracts.getLast().toBuilder()
            .setId(CONTRACT_ID)
            .setName("notes")
            .setCodeHash(new Hash(1, 2, 3, 4).toByteString())
            .build());
    cluster =
        NetworkGenerator.generate(
            directory.resolve("peers-" + peerCount),
            new NetworkSpecification()
                .setOrganizationCount(4)
                .setPeersPerOrganization(peerCount)
                .setOrdererCount(1)
                .setContracts(contracts));
    reader = LedgerReader.open(cluster.getOrganizationPath("bank1"));
    peer = NodeContext.open(cluster.getNode("bank1-peer1"));
    peer.startServer(List.of(new Formatter(), new Inspection(), new Delivery()));
  }

  @AfterEach
  void closePeer() {
    reader.close();
    peer.close();
  }

  @Test
  void pageWhoseJsonExceedsOneCallIsDecodedInParts() {
    formatterStatus =
        request ->
            request.getChangesCount() > 3
                ? Status.INTERNAL.withDescription(
                    "its results for 8 items do not fit in 8 messages")
                : Status.OK;

    assertThat(listDecodedKeys()).hasSize(ROW_COUNT);
  }

  @Test
  void callIsRepeatedAfterALostProcess() {
    var callCount = new AtomicInteger();
    formatterStatus = _ -> callCount.getAndIncrement() == 0 ? Status.INTERNAL : Status.OK;
    addWrite("trader1", Versions.ABSENT);

    try (EventStream stream = reader.openDecodedEvents(EventCursor.START)) {
      assertThat(
              stream
                  .pollEvent(TestCluster.TIMEOUT)
                  .orElseThrow()
                  .content()
                  .changes()
                  .getFirst()
                  .record())
          .contains("trader1");
    }
  }

  @Test
  void recordThatEndsTheFormatterLeavesTheOthersDecoded() {
    failFor(change -> change.getKey().equals("note/5"));

    assertThat(listDecodedKeys()).hasSize(ROW_COUNT - 1).doesNotContain("note/5");
  }

  @Test
  void partyFilterGetsARecordThatCanNeverBeDecoded() {
    failFor(change -> change.getValue().toStringUtf8().equals(POISON));
    List.of("shipper1", POISON, "trader1").forEach(name -> addWrite(name, Versions.ABSENT));

    assertThat(listMatches(TRADER)).containsExactly(1, 2);
  }

  @Test
  void missingJarDelaysOnlyReadsThatNeedItsRecords() {
    formatterStatus = _ -> Status.NOT_FOUND.withDescription("the JAR is not installed");
    List.of("shipper1", "trader1").forEach(name -> addWrite(name, Versions.ABSENT));

    assertThat(listMatches(EventFilter.ALL)).containsExactly(0, 1);
    assertThat(
            listMatches(
                new EventFilter(Set.of("grain"), Set.of(), Set.of(), Set.of(), Set.of())
                    .withParties(Set.of("trader1"))))
        .isEmpty();
    assertThatThrownBy(this::listDecodedKeys)
        .isInstanceOfSatisfying(
            LedgerException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    try (EventStream filtered = reader.openEvents(EventCursor.START, TRADER);
        EventStream decoded = reader.openDecodedEvents(EventCursor.START)) {
      for (EventStream stream : List.of(filtered, decoded)) {
        while (!stream.findFailure().orElse("").contains("not installed")) {
          assertThat(stream.pollEvent(Duration.ofMillis(100))).isEmpty();
          assertThat(stream.getCursor()).isEqualTo(EventCursor.START);
        }
      }
      formatterStatus = _ -> Status.OK;

      assertThat(readMatches(filtered)).containsExactly(1);
      assertThat(
              decoded
                  .pollEvent(TestCluster.TIMEOUT)
                  .orElseThrow()
                  .content()
                  .changes()
                  .getFirst()
                  .record())
          .contains("shipper1");
    }
  }

  @Test
  void streamOfAnotherContractDoesNotCallTheFormatter() {
    var callCount = new AtomicInteger();
    formatterStatus =
        _ -> {
          callCount.incrementAndGet();
          return Status.OK;
        };
    addWrite("trader1", Versions.ABSENT);

    var _ = listMatches(new EventFilter(Set.of("grain"), Set.of(), Set.of(), Set.of(), Set.of()));

    assertThat(callCount).hasValue(0);
  }

  @Test
  void partyFilterMatchesAReplacedRecordOfTheStreamOrTheHistory() {
    replacedValue =
        ReplacedValuesResponse.Value.newBuilder()
            .setValue(ByteString.copyFromUtf8("trader1"))
            .build();
    addWrite("shipper1", Versions.INITIAL);
    addWrite("trader1", Versions.of(1, 0));
    addWrite("shipper1", Versions.of(1, 1));
    addWrite("shipper1", Versions.of(1, 2));
    addWrite("shipper1", KeyEntry.NOT_READ);

    assertThat(listMatches(TRADER)).containsExactly(0, 1, 2, 4);
    assertThat(listMatches(EventFilter.ALL.withParties(Set.of("warehouse1")))).isEmpty();
  }

  @Test
  void partyFilterGetsAChangeWhoseReplacedRecordNoPeerHas() {
    replacedValue = ReplacedValuesResponse.Value.newBuilder().setIsUnknown(true).build();
    addWrite("shipper1", Versions.INITIAL);

    assertThat(listMatches(TRADER)).containsExactly(0);
  }

  @Test
  void partyFilterGoesOnWhileTheOtherDefaultPeerStaysDown() throws IOException {
    closePeer();
    startPeer(2);
    replacedValue = ReplacedValuesResponse.Value.newBuilder().setIsUnknown(true).build();
    addWrite("shipper1", Versions.INITIAL);

    try (EventStream stream = reader.openEvents(EventCursor.START, TRADER)) {
      assertThat(stream.pollEvent(TestCluster.TIMEOUT)).isPresent();
    }
  }

  @Test
  void partyFilterWaitsForADefaultPeerThatLagsAlthoughOthersHaveNoHistory() throws IOException {
    closePeer();
    startPeer(4);
    replacedValue = ReplacedValuesResponse.Value.newBuilder().setIsUnknown(true).build();
    addWrite("shipper1", Versions.INITIAL);
    var callCount = new AtomicInteger();
    try (NodeContext keeper = NodeContext.open(cluster.getNode("bank1-peer2"));
        NodeContext other = NodeContext.open(cluster.getNode("bank1-peer4"))) {
      other.startServer(List.of(new Formatter(), new Inspection(), new Delivery()));
      keeper.startServer(
          List.of(
              new InspectionServiceGrpc.InspectionServiceImplBase() {
                @Override
                public void findReplacedValues(
                    ReplacedValuesRequest request,
                    StreamObserver<ReplacedValuesResponse> responses) {
                  if (callCount.incrementAndGet() < 3) {
                    responses.onError(Status.ABORTED.asException());
                    return;
                  }
                  var response = ReplacedValuesResponse.newBuilder();
                  response.addValuesBuilder().setValue(ByteString.copyFromUtf8("warehouse1"));
                  sendResponse(responses, response.build());
                }
              }));

      assertThat(listMatches(TRADER)).isEmpty();
    }
  }

  @Test
  void customerEventOfTheIdentityContractIsIgnored() {
    var event =
        new Event(ByteString.copyFromUtf8("customer"), ByteString.copyFromUtf8("\"trader1/F1\""));
    addTransaction(StateKeys.IDENTITY_CONTRACT_ID, List.of(), List.of(event));
    addTransaction(CONTRACT_ID, List.of(), List.of(event));

    assertThat(listMatches(EventFilter.ALL.withCustomers(Set.of("trader1/F1")))).containsExactly(1);
  }

  private void failFor(Predicate<FormatRecordsRequest.Change> condition) {
    formatterStatus =
        request ->
            request.getChangesList().stream().anyMatch(condition) ? Status.INTERNAL : Status.OK;
  }

  private List<String> listDecodedKeys() {
    return reader.readState(StateQuery.of("notes").withHeight(0)).rows().stream()
        .filter(row -> row.record() != null)
        .map(StatePage.Row::key)
        .toList();
  }

  private List<Integer> listMatches(EventFilter filter) {
    try (EventStream stream = reader.openEvents(EventCursor.START, filter)) {
      return readMatches(stream);
    }
  }

  private static List<Integer> readMatches(EventStream stream) {
    List<Integer> indexes = new ArrayList<>();
    while (!stream.getCursor().equals(EventCursor.atEndOfBlock(1))) {
      stream.pollEvent(TestCluster.TIMEOUT).ifPresent(event -> indexes.add(event.cursor().index()));
    }
    return indexes;
  }

  private void addWrite(String recipient, long readVersion) {
    var write = new Change.Write(ByteString.copyFromUtf8(recipient), null);
    addTransaction(
        CONTRACT_ID,
        List.of(new KeyEntry(StateKeys.create(CONTRACT_ID, "note/1"), readVersion, write)),
        List.of());
  }

  private void addTransaction(int contractId, List<KeyEntry> keys, List<Event> events) {
    int bankId = reader.getConfiguration().findOrganization("bank1").getId();
    transactions.add(
        new BundleEntry.Transaction(
            ByteString.copyFrom(new byte[Proposal.SALT_BYTES]),
            new Proposal(bankId, "admin", contractId, 0, List.of(), ByteString.EMPTY, 0, 1)
                .encode(),
            ByteString.copyFrom(new byte[64]),
            new TransactionResult(
                    0, 0, OrganizationSet.of(bankId), keys, List.of(), events, ByteString.EMPTY)
                .encode()));
  }

  private static <T> void sendResponse(StreamObserver<T> responses, T response) {
    responses.onNext(response);
    responses.onCompleted();
  }

  private final class Formatter extends ContractServiceGrpc.ContractServiceImplBase {
    @Override
    public void getRecordTypes(FormatterSelector request, StreamObserver<RecordTypes> responses) {
      byte[] types =
          RecordTypeCodec.encode(
              List.of(RecordType.of("note", "note/").withFields(FieldType.MEMBER, "recipient")));
      sendResponse(
          responses, RecordTypes.newBuilder().setEncoded(ByteString.copyFrom(types)).build());
    }

    @Override
    public void formatRecords(
        FormatRecordsRequest request, StreamObserver<FormatRecordsResponse> responses) {
      Status status = formatterStatus.apply(request);
      if (!status.isOk()) {
        responses.onError(status.asException());
        return;
      }
      var response = FormatRecordsResponse.newBuilder();
      for (FormatRecordsRequest.Change change : request.getChangesList()) {
        response
            .addRecordsBuilder()
            .setJson("{\"recipient\":\"" + change.getValue().toStringUtf8() + "\"}");
      }
      sendResponse(responses, response.build());
    }
  }

  private final class Inspection extends InspectionServiceGrpc.InspectionServiceImplBase {
    @Override
    public void scanState(StateScanRequest request, StreamObserver<StateScanResponse> responses) {
      var page = StateScanResponse.newBuilder();
      for (int index = 0; index < ROW_COUNT; index++) {
        page.addRowsBuilder()
            .setKey(ByteString.copyFromUtf8("note/" + index))
            .setValue(ByteString.copyFromUtf8("bank1"));
      }
      sendResponse(responses, page.build());
    }

    @Override
    public void findReplacedValues(
        ReplacedValuesRequest request, StreamObserver<ReplacedValuesResponse> responses) {
      sendResponse(
          responses,
          ReplacedValuesResponse.newBuilder()
              .addAllValues(Collections.nCopies(request.getChangesCount(), replacedValue))
              .build());
    }
  }

  /** Serves one block with all transactions. */
  private final class Delivery extends DeliveryServiceGrpc.DeliveryServiceImplBase {
    @Override
    public void deliverCommitted(DeliverRequest request, StreamObserver<StoredBlock> responses) {
      byte[] flags = new byte[transactions.size()];
      Arrays.fill(flags, (byte) ValidityFlag.VALID_VALUE);
      var block = StoredBlock.newBuilder().setFlags(ByteString.copyFrom(flags));
      var hash = new Hash(1, 2, 3, 4);
      block
          .getBlockBuilder()
          .addPayloads(
              Batches.encode(
                  transactions.stream()
                      .map(entry -> new Bundle(List.of(entry), List.of()).encode())
                      .toList()))
          .getSignedHeaderBuilder()
          .setHeader(
              new BlockHeader(
                      BlockHeader.Kind.BATCHES, 1, 0, 1, hash, List.of(hash), ByteString.EMPTY)
                  .encode());
      if (request.getStartHeight() == 1) {
        responses.onNext(block.build());
      }
    }
  }
}

package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.Query;
import org.wuhollow.contract.RecordType;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.ApiAnnotationsRequest;
import org.wuhollow.protocol.AttestationRequest;
import org.wuhollow.protocol.ConfigurationRequest;
import org.wuhollow.protocol.ConfigurationResponse;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.ContractServiceGrpc;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.ReferenceRequest;
import org.wuhollow.protocol.ReferenceResponse;
import org.wuhollow.protocol.ReportRequest;
import org.wuhollow.protocol.ReportResponse;
import org.wuhollow.protocol.StateScanRequest;
import org.wuhollow.protocol.StateScanResponse;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.transport.GenesisFile;
import org.wuhollow.transport.NodeRelease;
import org.wuhollow.transport.OrganizationDirectory;

/**
 * One identity's access to reports, events, blocks and proofs. It is thread-safe. Its methods
 * block, so they suit virtual threads; they fail over between the organization's peers, and throw
 * {@link LedgerException}.
 */
public final class LedgerReader implements AutoCloseable {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
  public static final int MAX_BLOCK_LIMIT = 50;

  private static final long HEIGHT_CHECK_TIMEOUT_MS = 1_000;

  /** A gateway is unready after 5 s without an answer, which a paused peer must not use up. */
  private static final Duration FIRST_HEAD_TIMEOUT = Duration.ofSeconds(2);

  private final LedgerClient client;
  private final PeerCaller caller;
  private final ByteString genesis;
  private final Runnable onClose;
  private final RecordDecoders records;
  private final BlockFeeds feeds;

  private LedgerReader(
      LedgerClient client, PeerCaller caller, ByteString genesis, Runnable onClose) {
    this.client = client;
    this.caller = caller;
    this.genesis = genesis;
    this.onClose = onClose;
    records = new RecordDecoders(client::getConfiguration, caller);
    feeds = new BlockFeeds(records);
  }

  private LedgerReader(LedgerReader parent, PeerCaller caller) {
    this.caller = caller;
    client = parent.client;
    genesis = parent.genesis;
    onClose = () -> {};
    records = parent.records;
    feeds = parent.feeds;
  }

  /**
   * Opens a reader for the admin of the organization in {@code organizationDirectory}. If that
   * lacks the admin key, the reader needs {@link #withIdentity} to read ledger content.
   */
  public static LedgerReader open(Path organizationDirectory) throws IOException {
    LedgerClient client = LedgerClient.open(organizationDirectory);
    try {
      LedgerReader reader = open(organizationDirectory, client);
      return new LedgerReader(
          client,
          reader.caller,
          reader.genesis,
          () -> {
            reader.close();
            client.close();
          });
    } catch (IOException | RuntimeException e) {
      client.close();
      throw e;
    }
  }

  /** Opens a reader for {@code identity}, which loses all access when it is revoked. */
  public static LedgerReader open(Path organizationDirectory, ClientIdentity identity)
      throws IOException {
    LedgerReader reader = open(organizationDirectory);
    return new LedgerReader(
        reader.client, new PeerCaller(reader.caller, identity), reader.genesis, reader.onClose);
  }

  /**
   * Like {@link #open(Path)}, but shares its height with {@code client}, so neither answers below
   * the other. Closing the reader leaves {@code client} open.
   */
  public static LedgerReader open(Path organizationDirectory, LedgerClient client)
      throws IOException {
    OrganizationDirectory directory = OrganizationDirectory.load(organizationDirectory);
    ByteString genesis =
        ByteString.copyFrom(Files.readAllBytes(directory.getPath().resolve(GenesisFile.FILE_NAME)));
    ClientIdentity admin =
        Files.isReadable(directory.getPath().resolve(OrganizationDirectory.ADMIN_KEY_FILE))
            ? ClientIdentity.load(organizationDirectory, ClientIdentity.ADMIN_NAME)
            : null;
    var caller = new PeerCaller(client, directory.openTransport(client::getConfiguration));
    return new LedgerReader(
        client,
        admin == null
            ? caller
            : new PeerCaller(caller, new CredentialSource(client, admin, organizationDirectory)),
        genesis,
        caller::close);
  }

  /**
   * Returns a view that reads as {@code identity} over the same connections, and needs no closing.
   */
  public LedgerReader withIdentity(ClientIdentity identity) {
    return new LedgerReader(this, new PeerCaller(caller, identity));
  }

  /** Returns the changes of a simulation's result, with their records and the own secrets. */
  public List<TransactionContent.KeyChange> decodeChanges(
      TransactionResult result, Duration timeout) {
    return createDecoder(caller.getConfiguration(result.membersVersion()), 0)
        .decodeChanges(result, SecretRevealer.createWithFailover(caller, timeout));
  }

  /**
   * Returns a page of a contract's decoded records at one height.
   *
   * @throws LedgerException with {@code UNAVAILABLE} until an own peer can run an installed JAR
   */
  public StatePage readState(StateQuery query) {
    ContractDefinition contract = getContract(query.contract());
    try {
      return new StateScanner(
              client.getConfiguration(),
              contract,
              records,
              SecretRevealer.createWithFailover(caller, query.timeout()),
              request -> scanState(request, query.timeout()))
          .readPage(query, () -> fetchHeight(query.timeout()));
    } catch (MissingFormatterException e) {
      throw e.toUnavailable();
    }
  }

  /**
   * Returns the types that the contract's latest known version declares.
   *
   * @throws LedgerException with {@code UNAVAILABLE} until an own peer can run an installed JAR
   */
  public List<RecordType> listRecordTypes(String contract) {
    String name = getContract(contract).getName();
    try {
      return records.listLayouts(name).stream().map(RecordLayout::getType).toList();
    } catch (MissingFormatterException e) {
      throw e.toUnavailable();
    } catch (LedgerException e) {
      throw e.getCode() == ErrorCode.REJECTED
          ? new LedgerException(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()))
          : e;
    }
  }

  /** Returns the latest configuration verified so far, which covers every block that was read. */
  public NetworkConfiguration getConfiguration() {
    return client.getConfiguration();
  }

  /**
   * Returns the height of the update that made configuration {@code number}, which must exist.
   * Returns empty from a peer of release 0.4.0.
   */
  public OptionalLong fetchConfigurationHeight(long number) {
    ConfigurationRequest request =
        ConfigurationRequest.newBuilder().setKnownNumber(number - 1).build();
    return caller.callOwnPeer(
        DEFAULT_TIMEOUT,
        (unusedPeer, channel, timeout) -> {
          ConfigurationResponse response =
              PeerCaller.createStub(channel, timeout).listConfigurationUpdates(request);
          if (response.getUpdatesCount() == 0) {
            throw Status.UNAVAILABLE
                .withDescription("it lacks configuration " + number)
                .asRuntimeException();
          }
          return response.hasFirstHeight()
              ? OptionalLong.of(response.getFirstHeight())
              : OptionalLong.empty();
        });
  }

  public Hash getGenesisHash() {
    return client.getConfiguration().getNetworkId();
  }

  public ReportPage runReport(ReportQuery query) {
    return runReport(query, ignored -> {});
  }

  /**
   * {@code progressConsumer} gets a message several times a second while the peer builds an index.
   */
  public ReportPage runReport(ReportQuery query, Consumer<String> progressConsumer) {
    ReportResponse response = requestReport(query, progressConsumer);
    // A peer that is cut off cannot tell that it lacks blocks from before the report's time.
    if (response.getHasOpenTime()) {
      long networkHeight = caller.fetchNetworkHeight(HEIGHT_CHECK_TIMEOUT_MS);
      if (networkHeight > response.getHeight()) {
        response = requestReport(query.withMinHeight(networkHeight), progressConsumer);
      }
    }
    return new ReportPage(
        caller.recordHeight(response.getHeight()),
        response.getValue().toStringUtf8(),
        Base64.getUrlEncoder()
            .withoutPadding()
            .encodeToString(response.getNextCursor().toByteArray()));
  }

  private ReportResponse requestReport(ReportQuery query, Consumer<String> progressConsumer) {
    ReportRequest request =
        query.toRequest().toBuilder()
            .setMinHeight(Math.max(query.minHeight(), client.getHeight()))
            .setCallId(UUID.randomUUID().getLeastSignificantBits())
            .build();
    return caller.callHistoryPeer(
        caller.getOrganizationId(),
        query.timeout(),
        progressConsumer,
        (unusedPeer, channel, timeout) -> {
          ReportResponse page =
              PeerCaller.createStub(channel, timeout)
                  .runReport(
                      request.toBuilder().setTimestampMs(System.currentTimeMillis()).build());
          if (request.hasAsOfMs() && !page.hasAsOfMs()) {
            throw Status.UNAVAILABLE
                .withDescription("its release has no reports as of a time")
                .asRuntimeException();
          }
          return page;
        });
  }

  /** Returns a page of a contract's state at a height. Pages can be read in parallel. */
  public StateScanResponse scanState(StateScanRequest request, Duration callTimeout) {
    Set<NodeDefinition> earlierPeers = new HashSet<>();
    StateScanResponse page =
        caller.callHistoryPeer(
            caller.getOrganizationId(),
            callTimeout,
            ignored -> {},
            (peer, channel, timeout) -> {
              try {
                return PeerCaller.createStub(channel, timeout).scanState(request);
              } catch (StatusRuntimeException e) {
                if (e.getStatus().getCode() == Status.Code.UNIMPLEMENTED
                    && earlierPeers.add(peer)
                    && earlierPeers.containsAll(caller.listPeers(caller.getOrganizationId()))) {
                  throw new LedgerException(
                      ErrorCode.UNAVAILABLE,
                      "every peer of the organization runs a release before 0.4.0, which cannot"
                          + " read the state; upgrade one of them");
                }
                throw e;
              }
            });
    caller.recordHeight(request.getHeight());
    return page;
  }

  /** Returns the YAML annotations in an installed contract's JAR, or "" if it has none. */
  public String fetchApiAnnotations(ContractDefinition contract, Duration callTimeout) {
    ApiAnnotationsRequest request =
        ApiAnnotationsRequest.newBuilder()
            .setContract(contract.getName())
            .setCodeHash(contract.getCodeHash())
            .build();
    return caller.callOwnPeer(
        callTimeout,
        (unusedPeer, channel, timeout) ->
            ContractServiceGrpc.newBlockingStub(channel)
                .withDeadlineAfter(timeout)
                .getApiAnnotations(request)
                .getYaml());
  }

  /** Looks up a reference of this organization, at {@code minHeight} or above. */
  public ReferenceStatus getReferenceStatus(String reference, long minHeight) {
    ReferenceRequest request =
        ReferenceRequest.newBuilder()
            .setReference(ByteString.copyFromUtf8(reference))
            .setMinHeight(Math.max(minHeight, client.getHeight()))
            .build();
    ReferenceResponse response =
        caller.callOwnPeer(
            DEFAULT_TIMEOUT,
            (unusedPeer, channel, timeout) ->
                PeerCaller.createStub(channel, timeout).findReference(request));
    TransactionStatus status = response.getStatus();
    return new ReferenceStatus(
        caller.recordHeight(response.getHeight()),
        status.getFlag() == ValidityFlag.VALID
            ? Optional.of(
                new ReferenceStatus.Commit(
                    Hash.fromBytes(status.getTransactionId()),
                    status.getHeight(),
                    status.getIndex()))
            : Optional.empty(),
        response.hasStatus() ? Optional.of(status.getFlag()) : Optional.empty());
  }

  /**
   * Throws unless a peer of this organization serves transactions as well as reads. Returns {@code
   * RECOVERING} if each such peer is still warming up, and otherwise {@code READY}.
   */
  public NodeHead.State requireServingPeer() {
    long minHeight = client.getHeight();
    Set<Integer> askedPeerIds = new HashSet<>();
    HeadResponse servingHead =
        caller.callOwnPeer(
            DEFAULT_TIMEOUT,
            (peer, channel, timeout) -> {
              HeadResponse head =
                  fetchCurrentHead(
                      channel,
                      askedPeerIds.add(peer.getId()) ? FIRST_HEAD_TIMEOUT : timeout,
                      minHeight);
              if (head.getIsRecovering()) {
                throw Status.UNAVAILABLE
                    .withDescription("the peer is recovering")
                    .asRuntimeException();
              }
              caller.recordHeight(PeerCaller.getHeight(head));
              return head;
            });
    boolean hasReadyPeer =
        isReady(servingHead)
            || caller.requestHeads(caller.listPeers(caller.getOrganizationId())).stream()
                .flatMap(Optional::stream)
                .anyMatch(head -> isReady(head) && PeerCaller.getHeight(head) >= minHeight);
    return hasReadyPeer ? NodeHead.State.READY : NodeHead.State.RECOVERING;
  }

  /** Returns the height of a ready peer of this organization. */
  public long fetchHeight() {
    return fetchHeight(DEFAULT_TIMEOUT);
  }

  /**
   * Returns the highest height of this organization's peers that answer within 3 s, or the client's
   * height if that is higher.
   */
  public long fetchHighestHeight() {
    return caller.fetchHighestHeight();
  }

  private long fetchHeight(Duration callTimeout) {
    long minHeight = client.getHeight();
    return caller.callOwnPeer(
        callTimeout,
        (unusedPeer, channel, timeout) ->
            caller.recordHeight(
                PeerCaller.getHeight(fetchCurrentHead(channel, timeout, minHeight))));
  }

  /**
   * Returns empty for a height that is not committed yet, and for 0: the genesis is not a block.
   */
  public Optional<BlockView> findBlock(long height) {
    return height < 1 || (height > fetchHeight() && height > caller.fetchHighestHeight())
        ? Optional.empty()
        : Optional.of(fetchBlock(height, index -> true));
  }

  /**
   * Returns the summaries of the last {@code limit} committed blocks at or below {@code maxHeight},
   * the highest first. {@code limit} is from 1 to {@link #MAX_BLOCK_LIMIT}.
   */
  public List<BlockSummary> listBlocks(long maxHeight, int limit) {
    if (limit < 1 || limit > MAX_BLOCK_LIMIT) {
      throw new LedgerException(
          ErrorCode.INVALID_REQUEST,
          String.format(
              Locale.ROOT, "limit is %d, but must be from 1 to %d", limit, MAX_BLOCK_LIMIT));
    }
    long endHeight = Math.min(maxHeight, fetchHeight());
    return endHeight < 1
        ? List.of()
        : fetchBlocks(Math.max(1, endHeight - limit + 1), endHeight, BlockSummary::decode)
            .reversed();
  }

  /**
   * Returns the transaction's verdict, or empty if no committed block has one so far.
   *
   * @throws LedgerException with {@code UNAVAILABLE} if no own peer could search all blocks
   */
  public Optional<TransactionStatus> findVerdict(Hash transactionId) {
    return findVerdict(transactionId, Query.DEFAULT_TIMEOUT);
  }

  private Optional<TransactionStatus> findVerdict(Hash transactionId, Duration timeout) {
    TransactionStatus status = PeerCaller.awaitResult(client.getStatus(transactionId, 0, timeout));
    if (status.getState() == TransactionStatus.State.UNKNOWN && !status.getIsSearchComplete()) {
      throw new LedgerException(
          ErrorCode.UNAVAILABLE,
          "the status of transaction "
              + transactionId.toHex()
              + " is not known: each peer that answered lacks some blocks");
    }
    if (status.getState() != TransactionStatus.State.DECIDED) {
      return Optional.empty();
    }
    caller.recordHeight(status.getHeight());
    return Optional.of(status);
  }

  /** Returns the copy of the transaction that has its {@linkplain #findVerdict verdict}. */
  public Optional<TransactionView> findTransaction(Hash transactionId) {
    return findVerdict(transactionId)
        .map(
            status ->
                fetchBlock(status.getHeight(), index -> index == status.getIndex())
                    .transactions()
                    .get(status.getIndex()));
  }

  /** Asks all orderers and peers at once, and waits up to 3 s for each. */
  public List<NodeHead> fetchHeads() {
    NetworkConfiguration configuration = client.getConfiguration();
    List<NodeDefinition> nodes =
        Stream.concat(configuration.getOrderers().stream(), configuration.getPeers().stream())
            .toList();
    List<Optional<HeadResponse>> heads = caller.requestHeads(nodes);
    return IntStream.range(0, nodes.size())
        .mapToObj(index -> describeHead(configuration, nodes.get(index), heads.get(index)))
        .toList();
  }

  /** Asks all orderers and peers at once, and waits up to 3 s for each. */
  public List<NodeRelease> fetchReleases() {
    return caller.requestReleases();
  }

  /** Opens a stream of the events after {@code cursor}. The caller closes it. */
  public EventStream openEvents(EventCursor cursor, EventFilter filter) {
    return openEvents(cursor, filter, EventSharing.NONE);
  }

  /** For a server with many identities, whose streams would otherwise each decode every block. */
  public EventStream openEvents(EventCursor cursor, EventFilter filter, EventSharing sharing) {
    return openStream(cursor, filter, sharing, false);
  }

  /**
   * Opens a stream of all events after {@code cursor}. It waits while no own peer can run a changed
   * contract's JAR, where {@link #openEvents} would return the records undecoded.
   */
  public EventStream openDecodedEvents(EventCursor cursor) {
    return openStream(cursor, EventFilter.ALL, EventSharing.NONE, true);
  }

  private EventStream openStream(
      EventCursor cursor, EventFilter filter, EventSharing sharing, boolean requiresRecords) {
    try {
      filter.checkNames(client.getConfiguration());
    } catch (LedgerException e) {
      filter.checkNames(caller.refreshConfiguration());
    }
    String organization = client.getConfiguration().getOrganizationName(client.getOrganizationId());
    return new EventStream(
        caller, feeds, cursor, filter.listConditions(organization), sharing, requiresRecords);
  }

  /** Returns a proof file that shows that the transaction is valid. See {@link ProofVerifier}. */
  public byte[] exportTransactionProof(Hash transactionId, Duration timeout) {
    return exportTransactionProof(transactionId, Set.of(), timeout);
  }

  /**
   * Like {@link #exportTransactionProof(Hash, Duration)}, but discloses some secrets to whoever
   * gets the file.
   *
   * @param disclosedNames secret arguments, such as {@code price}, or {@code 2:price} for the third
   *     operation; and changed keys, for the secrets of a record or the payments of an account
   */
  public byte[] exportTransactionProof(
      Hash transactionId, Set<String> disclosedNames, Duration timeout) {
    TransactionStatus status =
        findVerdict(transactionId, timeout).orElse(TransactionStatus.getDefaultInstance());
    if (status.getFlag() != ValidityFlag.VALID) {
      throw new LedgerException(
          ErrorCode.REJECTED,
          "transaction %s is %s, and only a valid one has a proof"
              .formatted(
                  transactionId.toHex(),
                  status.getState() == TransactionStatus.State.DECIDED
                      ? status.getFlag()
                      : status.getState()));
    }
    RevealedSecrets readable =
        disclosedNames.isEmpty()
            ? RevealedSecrets.NONE
            : fetchBlock(status.getHeight(), index -> index == status.getIndex())
                .transactions()
                .get(status.getIndex())
                .content()
                .orElseThrow()
                .secrets();
    return new ProofExporter(caller, genesis, timeout)
        .exportProof(
            AttestationRequest.newBuilder()
                .setHeight(status.getHeight())
                .setTransactionIndex(status.getIndex()),
            readable,
            disclosedNames);
  }

  /**
   * Returns a proof file for the answer of a report that uses no index, such as the grain
   * contract's {@code receipt}. The query's row limit and cursor do not apply.
   */
  public byte[] exportReportProof(ReportQuery query) {
    long height =
        query.time().isPresent()
            ? runReport(query.withCursor("")).height()
            : query
                .height()
                .orElseGet(() -> Math.max(query.minHeight(), fetchHeight(query.timeout())));
    return new ProofExporter(caller, genesis, query.timeout())
        .exportProof(
            AttestationRequest.newBuilder()
                .setHeight(height)
                .setReport(query.toRequest().getCall()));
  }

  @Override
  public void close() {
    onClose.run();
  }

  private BlockView fetchBlock(long height, IntPredicate isRevealed) {
    StoredBlock block = fetchBlocks(height, height, Function.identity()).getFirst();
    BlockHeader header = BlockHeader.decode(block.getBlock().getSignedHeader().getHeader());
    return BlockView.decode(
        createDecoder(caller.getBlockConfiguration(header), height),
        block,
        SecretRevealer.createWithFailover(caller, DEFAULT_TIMEOUT),
        isRevealed);
  }

  private TransactionDecoder createDecoder(NetworkConfiguration configuration, long height) {
    return new TransactionDecoder(configuration, height, client.getOrganizationId(), records);
  }

  private ContractDefinition getContract(String name) {
    ContractDefinition contract = client.getConfiguration().findContract(name);
    if (contract == null) {
      contract = caller.refreshConfiguration().findContract(name);
    }
    if (contract == null) {
      throw new LedgerException(ErrorCode.INVALID_REQUEST, "unknown contract \"" + name + "\"");
    }
    return contract;
  }

  /** Maps each block as it arrives, so that the range need not fit in memory. */
  private <T> List<T> fetchBlocks(
      long startHeight, long endHeight, Function<StoredBlock, T> mapper) {
    DeliverRequest request =
        DeliverRequest.newBuilder().setStartHeight(startHeight).setEndHeight(endHeight).build();
    long expectedCount = endHeight - startHeight + 1;
    return caller.callOwnPeer(
        DEFAULT_TIMEOUT,
        (unusedPeer, channel, timeout) -> {
          List<T> results = new ArrayList<>();
          DeliveryServiceGrpc.newBlockingStub(channel)
              .withDeadlineAfter(timeout)
              .deliverCommitted(request)
              .forEachRemaining(block -> results.add(mapper.apply(block)));
          if (results.size() != expectedCount) {
            throw Status.UNAVAILABLE
                .withDescription("sent " + results.size() + " blocks, not " + expectedCount)
                .asRuntimeException();
          }
          caller.recordHeight(endHeight);
          return results;
        });
  }

  private static NodeHead describeHead(
      NetworkConfiguration configuration, NodeDefinition node, Optional<HeadResponse> response) {
    return new NodeHead(
        node.getName(),
        configuration.findPeer(node.getId()) == null ? "orderer" : "peer",
        configuration.getOrganizationName(node.getOrganizationId()),
        response
            .map(head -> isReady(head) ? NodeHead.State.READY : NodeHead.State.RECOVERING)
            .orElse(NodeHead.State.DOWN),
        response.map(PeerCaller::getHeight).orElse(0L),
        response
            .map(head -> HexFormat.of().formatHex(head.getCommitHash().toByteArray()))
            .orElse(""),
        response.filter(head -> isServing(head) && head.getIsWarmingUp()).isPresent());
  }

  private static boolean isServing(HeadResponse head) {
    return head.getIsCurrent() && !head.getIsRecovering();
  }

  private static boolean isReady(HeadResponse head) {
    return isServing(head) && !head.getIsWarmingUp();
  }

  private static HeadResponse fetchCurrentHead(Channel channel, Duration timeout, long minHeight) {
    HeadResponse response = PeerCaller.requestHead(channel, timeout);
    if (!response.getIsCurrent() || PeerCaller.getHeight(response) < minHeight) {
      throw Status.UNAVAILABLE
          .withDescription("the peer is catching up with the network")
          .asRuntimeException();
    }
    return response;
  }
}

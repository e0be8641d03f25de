package org.wuhollow.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2FrameLogger;
import io.netty.handler.logging.LogLevel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.StreamHandler;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.protocol.Approval;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ConfigurationUpdate;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.NodeSignature;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SignedHeader;

/** Organization 1 (north) runs orderer 1 and peer 2; organization 2 (south) runs peer 3. */
class TransportTest {
  private static final String HOST = "127.0.0.1";
  private static final Duration VALIDITY = Duration.ofDays(1);
  private final Instant now = Instant.now();

  @TempDir Path directory;
  private final CertificateAuthority north = CertificateAuthority.generate("north", now);
  private final CertificateAuthority south = CertificateAuthority.generate("south", now);
  private final List<SigningKey> adminKeys = List.of(SigningKey.generate(), SigningKey.generate());
  private final List<Transport> transports = new ArrayList<>();
  private final CompletableFuture<StreamWriter<Block>> deliveryWriter = new CompletableFuture<>();
  private final List<StreamWriter<Block>> deliveryWriters = new CopyOnWriteArrayList<>();
  private volatile NetworkConfiguration configuration;
  private int port;
  private ServerLimits limits = ServerLimits.forProcess();
  private volatile long handlerDelayMs;
  private volatile Runnable headHandlerHook = () -> {};
  private volatile ByteString headCommitHash = ByteString.EMPTY;

  @BeforeEach
  void createConfiguration() {
    port = findFreePort();
    Configuration.Builder builder =
        ConfigurationDefaults.createBuilder(NetworkConfiguration.RAFT)
            .addOrganizations(defineOrganization(1, "north", north))
            .addOrganizations(defineOrganization(2, "south", south))
            .addOrderers(defineNode(1, "orderer1", 1, port))
            .addPeers(defineNode(2, "north-peer1", 1, port + 1))
            .addPeers(defineNode(3, "south-peer1", 2, port + 2))
            .setNextOrganizationId(3)
            .setNextNodeId(4);
    configuration =
        NetworkConfiguration.fromGenesis(
            Genesis.newBuilder()
                .setFormatVersion(1)
                .setNetworkName("test")
                .setConfiguration(builder)
                .build()
                .toByteString());
  }

  @AfterEach
  void closeTransports() {
    transports.forEach(Transport::close);
  }

  @Test
  void handlerSeesTheCallersOrganizationAndNode() throws IOException {
    startServer(issueNode(north, "orderer1"));

    assertThat(callAs(issueNode(south, "south-peer1"))).isEqualTo(new CallerIdentity(2, 3));
    assertThat(callAs(south.issueClientCredential(now, VALIDITY)))
        .isEqualTo(new CallerIdentity(2, 0));
  }

  /** Without a provider of SLF4J, as in this module's tests, Netty logs to java.util.logging. */
  @Test
  void framesAreNotLoggedAtTheDebugLevel() throws IOException {
    Logger grpcLogger = Logger.getLogger("io.grpc.netty");
    List<String> messages = new CopyOnWriteArrayList<>();
    var handler =
        new StreamHandler() {
          @Override
          public void publish(LogRecord record) {
            messages.add(record.getMessage());
          }
        };
    grpcLogger.addHandler(handler);
    grpcLogger.setLevel(Level.FINE);
    try {
      startServer(issueNode(north, "orderer1"));
      assertThat(callAs(issueNode(south, "south-peer1"))).isEqualTo(new CallerIdentity(2, 3));
      new Http2FrameLogger(LogLevel.DEBUG, "io.grpc.netty.NettyClientHandler")
          .logSettingsAck(
              Http2FrameLogger.Direction.INBOUND,
              new EmbeddedChannel(new ChannelInboundHandlerAdapter()).pipeline().firstContext());
    } finally {
      grpcLogger.setLevel(null);
      grpcLogger.removeHandler(handler);
    }

    assertThat(messages)
        .filteredOn(message -> message.contains("BOUND "))
        .as("only the frame of the application's own connection")
        .singleElement()
        .asString()
        .contains("embedded");
  }

  @Test
  void connectionWithBatchedReadsAnswersEveryCall() throws IOException {
    var batcher = new ReadBatcher();
    Duration delay = Duration.ofMillis(20);
    headHandlerHook =
        () -> {
          var _ = batcher.addCurrentConnection();
          batcher.pauseReads(delay.toNanos());
        };
    startServer(issueNode(north, "orderer1"));
    Channel channel = openTransport(south.issueClientCredential(now, VALIDITY)).getChannel(1);
    getIdentity(channel, false);

    long startNanos = System.nanoTime();
    for (int index = 0; index < 10; index++) {
      assertThat(getIdentity(channel, false)).isEqualTo(new CallerIdentity(2, 0));
    }
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(delay);
  }

  @Test
  void refusalWithALongDescriptionKeepsItsCode() throws IOException {
    startServer(issueNode(north, "orderer1"));
    var blocks =
        DeliveryServiceGrpc.newBlockingStub(
                openTransport(issueNode(south, "south-peer1")).getChannel(1))
            .withWaitForReady()
            .deliver(DeliverRequest.getDefaultInstance());
    String description = "no parameter " + "ж🌽".repeat(1_500) + " exists";
    var _ =
        deliveryWriter.thenAccept(
            writer -> writer.fail(Status.INVALID_ARGUMENT.withDescription(description)));

    assertThatThrownBy(blocks::hasNext)
        .hasMessageStartingWith("INVALID_ARGUMENT: no parameter ж🌽")
        .hasMessageEndingWith("🌽 exists");
  }

  /** Like a blocking stub, the test runs the call's tasks on its own thread, after the start. */
  @Test
  void forcedShutdownAtAnyStepOfAStartEndsTheCallWithAStatus() throws Exception {
    Transport transport = openTransport(issueNode(south, "south-peer1"));
    var random = new Random(1);
    for (int round = 0; round < 400; round++) {
      ManagedChannel channel = transport.createChannel(1);
      var tasks = new LinkedBlockingQueue<Runnable>();
      var status = new CompletableFuture<Status>();
      ClientCall<HeadRequest, HeadResponse> call =
          channel.newCall(
              DeliveryServiceGrpc.getGetHeadMethod(), CallOptions.DEFAULT.withExecutor(tasks::add));
      var listener =
          new ClientCall.Listener<HeadResponse>() {
            @Override
            public void onClose(Status closeStatus, Metadata trailers) {
              status.complete(closeStatus);
            }
          };
      List<Runnable> steps =
          new ArrayList<>(
              List.of(
                  () -> call.start(listener, new Metadata()),
                  () -> call.request(1),
                  () -> call.sendMessage(HeadRequest.getDefaultInstance()),
                  call::halfClose));
      steps.add(
          random.nextInt(steps.size() + 1),
          () -> {
            // The name resolution ends at about this time.
            LockSupport.parkNanos(random.nextInt(500_000));
            channel.shutdownNow();
          });

      steps.forEach(Runnable::run);
      while (!status.isDone()) {
        tasks.take().run();
      }

      assertThat(status.join().isOk()).isFalse();
      assertThat(channel.awaitTermination(60, SECONDS)).isTrue();
    }
  }

  @Test
  void headCannotBeAsLargeAsABlock() throws IOException {
    startServer(issueNode(north, "orderer1"));
    headCommitHash = ByteString.copyFrom(new byte[2 << 20]);

    assertThatThrownBy(() -> callAs(issueNode(south, "south-peer1")))
        .hasMessageStartingWith("RESOURCE_EXHAUSTED");
  }

  @Test
  void invalidHostMakesOnlyItsNodeUnavailable() throws IOException {
    Genesis.Builder genesis = configuration.getGenesis().toBuilder();
    genesis.getConfigurationBuilder().getPeersBuilder(0).setHost("grain_node_1");
    configuration = NetworkConfiguration.fromGenesis(genesis.build().toByteString());
    startServer(issueNode(north, "orderer1"));
    Transport transport = openTransport(issueNode(south, "south-peer1"));

    assertThatThrownBy(() -> getIdentity(transport.getChannel(2), false))
        .hasMessageStartingWith("UNAVAILABLE");
    assertThat(getIdentity(transport.getChannel(1), false).nodeId()).isEqualTo(3);
  }

  @Test
  void certificateThatNamesARivalsNodeIsOnlyAClient() throws IOException {
    startServer(issueNode(north, "orderer1"));

    assertThat(callAs(issueNode(south, "north-peer1"))).isEqualTo(new CallerIdentity(2, 0));
  }

  @Test
  void serverRefusesNonMembersAndExpiredCertificates() throws IOException {
    startServer(issueNode(north, "orderer1"));

    for (TlsCredential credential :
        List.of(
            CertificateAuthority.generate("east", now).issueClientCredential(now, VALIDITY),
            CertificateAuthority.generate("south", now).issueClientCredential(now, VALIDITY),
            south.issueClientCredential(now.minus(Duration.ofDays(3)), VALIDITY))) {
      assertThatThrownBy(() -> callAs(credential)).hasMessageStartingWith("UNAVAILABLE");
    }
    assertThat(callAs(issueNode(south, "south-peer1")).nodeId()).isEqualTo(3);
  }

  @Test
  void serverGetsTheHeadersOfANonMemberThatFitAndAdmitsNoConnection() throws Exception {
    startServer(issueNode(north, "orderer1"));
    Transport server = transports.getLast();
    var received = new CompletableFuture<List<SignedHeader>>();
    server.setHeaderListener(received::complete);
    List<SignedHeader> headers =
        IntStream.range(0, 6)
            .mapToObj(
                index ->
                    SignedHeader.newBuilder()
                        .setHeader(ByteString.copyFrom(new byte[5_000 + index]))
                        .build())
            .toList();

    openTransport(CertificateAuthority.generate("east", now).issueClientCredential(now, VALIDITY))
        .presentHeaders(1, headers);

    assertThat(received.get(1, TimeUnit.MINUTES)).isEqualTo(headers.subList(0, 4));
    assertThat(server.getCounters().openedConnections().sum()).isZero();
  }

  @Test
  void headersAreDueAfterARefusalButNotAfterAnOutage() throws Exception {
    TlsCredential outsider =
        CertificateAuthority.generate("east", now).issueClientCredential(now, VALIDITY);
    assertThatThrownBy(() -> callAs(outsider)).matches(e -> !HeaderCertificate.isRefusal(e));

    startServer(issueNode(north, "orderer1"));

    // A reset can overtake the server's alert, so a peer repeats its call too.
    waitUntil(() -> HeaderCertificate.isRefusal(catchThrowable(() -> callAs(outsider))));
  }

  @Test
  void headersArePresentedToANodeWithACertificateOfARetiredRoot() throws Exception {
    startServer(issueNode(north, "orderer1"));
    var received = new CompletableFuture<List<SignedHeader>>();
    transports.getLast().setHeaderListener(received::complete);
    replaceRoot(0, CertificateAuthority.generate("north", now));
    List<SignedHeader> headers =
        List.of(SignedHeader.newBuilder().setHeader(ByteString.copyFromUtf8("head")).build());

    openTransport(issueNode(south, "south-peer1")).presentHeaders(1, headers);

    assertThat(received.get(1, TimeUnit.MINUTES)).isEqualTo(headers);
  }

  @Test
  void trustChangesAreReplayedOnceForEachConfiguration() throws Exception {
    var history = new TrustHistory();
    Transport transport = openTransport(issueNode(south, "south-peer1"));
    assertThat(history.listTrustChanges(transport.getConfiguration(), 1)).isEmpty();
    replaceRoot(0, CertificateAuthority.generate("north", now));

    var changes = history.listTrustChanges(transport.getConfiguration(), 1);

    assertThat(changes).hasSize(1);
    assertThat(history.listTrustChanges(transport.getConfiguration(), 1).getFirst())
        .isSameAs(changes.getFirst());
  }

  @Test
  void headersArePresentedOnlyToTheExpectedNode() throws IOException {
    startServer(issueNode(north, "north-peer1"));
    Transport client = openTransport(issueNode(south, "south-peer1"));

    assertThatThrownBy(() -> client.presentHeaders(1, List.of(SignedHeader.getDefaultInstance())))
        .hasStackTraceContaining("expected node 1");
  }

  @Test
  void clientRefusesAnotherNodeAtTheExpectedAddress() throws IOException {
    startServer(issueNode(north, "north-peer1"));

    assertThatThrownBy(() -> callAs(issueNode(south, "south-peer1")))
        .hasStackTraceContaining("expected node 1")
        .hasMessageNotContaining("SslHandler");
  }

  @Test
  void renewedCertificateIsUsedWithoutARestart() throws IOException {
    startServer(
        north.renewCredential(
            issueNode(north, "orderer1"), now.minus(Duration.ofDays(3)), VALIDITY));
    Channel channel = openTransport(issueNode(south, "south-peer1")).getChannel(1);
    assertThatThrownBy(() -> getIdentity(channel, false)).hasStackTraceContaining("valid until");

    issueNode(north, "orderer1").write(directory.resolve("0.pem"));

    assertThat(getIdentity(channel, true).nodeId()).isEqualTo(3);
  }

  @Test
  void channelReconnectsAfterTheServerRestarts() throws IOException {
    RpcServer server = startServer(issueNode(north, "orderer1"));
    Channel channel = openTransport(issueNode(south, "south-peer1")).getChannel(1);
    assertThat(getIdentity(channel, true).nodeId()).isEqualTo(3);
    server.close();
    assertThatThrownBy(() -> getIdentity(channel, false))
        .isInstanceOf(StatusRuntimeException.class);

    startServer(issueNode(north, "orderer1"));

    assertThat(getIdentity(channel, true).nodeId()).isEqualTo(3);
  }

  @Test
  void replacedRootEndsOpenStreamsAndLaterCalls() throws Exception {
    startServer(issueNode(north, "orderer1"));
    Channel channel = openTransport(issueNode(south, "south-peer1")).getChannel(1);
    Iterator<Block> blocks =
        DeliveryServiceGrpc.newBlockingStub(channel).deliver(DeliverRequest.getDefaultInstance());
    StreamWriter<Block> writer = deliveryWriter.get(60, SECONDS);
    writer.offer(Block.getDefaultInstance());
    assertThat(blocks.next()).isEqualTo(Block.getDefaultInstance());

    replaceRootOfSouth();
    writer.offer(Block.getDefaultInstance());

    assertThatThrownBy(blocks::next).hasMessageStartingWith("UNAUTHENTICATED");
    assertThatThrownBy(() -> getIdentity(channel, false)).hasMessageStartingWith("UNAUTHENTICATED");
  }

  @Test
  void requestOfARevokedCallerEndsItsCallWithTheCause() throws Exception {
    startServer(issueNode(north, "orderer1"));
    Channel channel = openTransport(issueNode(south, "south-peer1")).getChannel(1);
    CompletableFuture<Status> status = new CompletableFuture<>();
    var call = channel.newCall(DeliveryServiceGrpc.getDeliverMethod(), CallOptions.DEFAULT);
    assertThat(getIdentity(channel, true).nodeId()).isEqualTo(3);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status closeStatus, Metadata trailers) {
            status.complete(closeStatus);
          }
        },
        new Metadata());
    // The server starts the calls of one connection in order.
    assertThat(getIdentity(channel, true).nodeId()).isEqualTo(3);

    replaceRootOfSouth();
    call.sendMessage(DeliverRequest.getDefaultInstance());
    call.halfClose();

    assertThat(status.get(60, SECONDS).getCode()).isEqualTo(Status.Code.UNAUTHENTICATED);
    assertThat(deliveryWriters).isEmpty();
  }

  @Test
  void removedNodesCertificateIsNeitherItsReplacementNorAClient() throws IOException {
    startServer(issueNode(north, "orderer1"));
    TlsCredential bound = issueNode(south, "south-peer1");
    TlsCredential ofEarlierRelease =
        south.issueNodeCredential("south-peer1", ByteString.EMPTY, now, VALIDITY);
    assertThat(callAs(ofEarlierRelease)).isEqualTo(new CallerIdentity(2, 3));

    applyUpdate(
        next -> next.setPeers(1, defineNode(4, "south-peer1", 2, port + 2)).setNextNodeId(5));

    assertThat(callAs(issueNode(south, "south-peer1"))).isEqualTo(new CallerIdentity(2, 4));
    for (TlsCredential removed : List.of(bound, ofEarlierRelease)) {
      Channel channel = openTransport(removed).getChannel(1);
      assertThat(getIdentity(channel, false)).isEqualTo(new CallerIdentity(0, 0));
      Iterator<Block> blocks =
          DeliveryServiceGrpc.newBlockingStub(channel)
              .withDeadlineAfter(60, SECONDS)
              .deliver(DeliverRequest.getDefaultInstance());
      assertThatThrownBy(blocks::hasNext).hasMessageStartingWith("PERMISSION_DENIED");
    }
  }

  @Test
  void revokedKeyIsRefusedAndItsOrganizationsOthersAreNot() throws IOException {
    startServer(issueNode(north, "orderer1"));
    TlsCredential leaked = south.issueClientCredential(now, VALIDITY);
    Channel channel = openTransport(leaked).getChannel(1);
    assertThat(getIdentity(channel, false)).isEqualTo(new CallerIdentity(2, 0));

    applyUpdate(
        next ->
            next.getOrganizationsBuilder(1)
                .addRevokedTlsKeys(TlsCredential.computeKeyHash(leaked.certificate())));

    assertThatThrownBy(() -> getIdentity(channel, false)).hasMessageStartingWith("UNAUTHENTICATED");
    assertThatThrownBy(() -> callAs(leaked)).hasMessageStartingWith("UNAVAILABLE");
    assertThat(callAs(south.renewCredential(leaked, now, VALIDITY)))
        .isEqualTo(new CallerIdentity(2, 0));
  }

  @Test
  void clientLeavesAServerUnderARetiredRootUntilItIsRenewed() throws IOException {
    startServer(issueNode(north, "orderer1"));
    Channel channel = openTransport(issueNode(south, "south-peer1")).getChannel(1);
    assertThat(getIdentity(channel, false).nodeId()).isEqualTo(3);
    CertificateAuthority newAuthority = CertificateAuthority.generate("north", now);

    replaceRoot(0, newAuthority);

    // The later calls connect again, and must not resume the first TLS session.
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThatThrownBy(() -> getIdentity(channel, false))
          .isInstanceOf(StatusRuntimeException.class);
    }
    issueNode(newAuthority, "orderer1").write(directory.resolve("0.pem"));
    assertThat(getIdentity(channel, true).nodeId()).isEqualTo(3);
  }

  @Test
  void successorsOfARootConnectButAClientsKeyCertifiesNobody() throws IOException {
    CertificateAuthority successor = north;
    for (int rotation = 0; rotation < TlsCredential.MAX_CROSS_CERTIFICATES; rotation++) {
      successor = successor.generateSuccessor(now);
    }
    startServer(issueNode(successor, "orderer1"));
    assertThat(callAs(issueNode(successor, "north-peer1"))).isEqualTo(new CallerIdentity(1, 2));

    TlsCredential client = south.issueClientCredential(now, VALIDITY);
    var forger =
        new CertificateAuthority(
            new TlsCredential(
                client.privateKey(), client.certificate(), List.of(client.certificate())));

    assertThatThrownBy(() -> callAs(issueNode(forger, "south-peer1")))
        .hasMessageStartingWith("UNAVAILABLE");
  }

  @Test
  void writerRefusesMessagesPastItsBoundAndDeliversTheAcceptedOnesInOrder() throws Exception {
    startServer(issueNode(north, "orderer1"));
    Channel channel = openTransport(issueNode(south, "south-peer1")).getChannel(1);
    Iterator<Block> blocks =
        DeliveryServiceGrpc.newBlockingStub(channel).deliver(DeliverRequest.getDefaultInstance());
    StreamWriter<Block> writer = deliveryWriter.get(60, SECONDS);
    int acceptedCount = 0;
    while (acceptedCount < 1000 && writer.offer(createBlock(acceptedCount))) {
      acceptedCount++;
    }
    assertThat(acceptedCount).isBetween(1, 999);
    writer.complete();

    for (int index = 0; index < acceptedCount; index++) {
      assertThat(blocks.next().equals(createBlock(index))).isTrue();
    }
    assertThat(blocks.hasNext()).isFalse();
    assertThat(writer.offer(createBlock(0))).isFalse();
  }

  @Test
  void callToASilentServerFailsBeforeItsDeadline() throws IOException {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> callAs(issueNode(south, "south-peer1")))
          .hasMessageStartingWith("UNAVAILABLE");
    }
  }

  @Test
  void probesASilentServerOnlyWhileACallWaitsForIt() throws Exception {
    startServer(issueNode(north, "orderer1"));
    Transport idle = openTransport(south.issueClientCredential(now, VALIDITY));
    var blocks =
        DeliveryServiceGrpc.newBlockingStub(idle.getChannel(1))
            .withOption(Transport.IS_IDLE_BETWEEN_REQUESTS, true)
            .deliver(DeliverRequest.getDefaultInstance());
    deliveryWriter.get(60, SECONDS).offer(createBlock(0));
    assertThat(blocks.next()).isEqualTo(createBlock(0));
    long idleSentCount = idle.getCounters().sent().messages().sum();

    Transport waiting = openTransport(issueNode(south, "south-peer1"));
    var _ =
        DeliveryServiceGrpc.newBlockingStub(waiting.getChannel(1))
            .deliver(DeliverRequest.getDefaultInstance());
    LongAdder sentCount = waiting.getCounters().sent().messages();
    for (int attempt = 0; attempt < 600 && sentCount.sum() < 2; attempt++) {
      Thread.sleep(100);
    }

    assertThat(sentCount.sum()).isGreaterThanOrEqualTo(2);
    assertThat(idle.getCounters().sent().messages().sum()).isEqualTo(idleSentCount);
    assertThat(idle.getCounters().received().bytes().sum())
        .isEqualTo(createBlock(0).getSerializedSize());
    assertThat(transports.getFirst().getCounters().getConnectionCount()).isEqualTo(2);
  }

  @Test
  void onlyAStreamThatToleratesAPauseOutlastsTheFirstUnansweredProbe() throws Exception {
    int relayPort = port;
    port = findFreePort();
    startServer(issueNode(north, "orderer1"));
    Transport transport = openTransport(issueNode(south, "south-peer1"));
    try (var relay = new PausableRelay(relayPort, port)) {
      var tolerantBlocks =
          DeliveryServiceGrpc.newBlockingStub(transport.createChannel(1))
              .withOption(Transport.TOLERATES_SERVER_PAUSE, true)
              .deliver(DeliverRequest.getDefaultInstance());
      StreamWriter<Block> tolerantWriter = deliveryWriter.get(60, SECONDS);
      tolerantWriter.offer(createBlock(0));
      assertThat(tolerantBlocks.next()).isEqualTo(createBlock(0));
      Channel plainChannel = transport.createChannel(1);
      getIdentity(plainChannel, false);

      relay.pause();
      assertThatThrownBy(
              () ->
                  DeliveryServiceGrpc.newBlockingStub(plainChannel)
                      .getHead(HeadRequest.getDefaultInstance()))
          .hasMessageStartingWith("UNAVAILABLE");
      relay.resume();

      tolerantWriter.offer(createBlock(1));
      assertThat(tolerantBlocks.next()).isEqualTo(createBlock(1));
    }
  }

  @Test
  void acceptedCertificateIsRefusedAfterItsExpiry() throws Exception {
    var time = new AtomicReference<>(now);
    InstantSource source = time::get;
    var verifier = new CertificateVerifier(() -> configuration, source.withZone(ZoneOffset.UTC));
    var certificate = south.issueClientCredential(now, VALIDITY).certificate();
    assertThat(verifier.verifyCertificate(certificate)).isEqualTo(new CallerIdentity(2, 0));

    time.set(now.plus(VALIDITY).plusSeconds(1));
    assertThatThrownBy(() -> verifier.verifyCertificate(certificate))
        .hasMessageContaining("is not accepted");
  }

  @Test
  void serverSurvivesGarbageAndOversizedRequests() throws IOException {
    startServer(issueNode(north, "orderer1"));
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(new byte[100]);
    }
    Channel channel = openTransport(issueNode(south, "south-peer1")).getChannel(1);
    HeadRequest oversized =
        HeadRequest.newBuilder()
            .setNonce(ByteString.copyFrom(new byte[TransportLimits.MAX_REQUEST_BYTES]))
            .build();

    assertThatThrownBy(() -> DeliveryServiceGrpc.newBlockingStub(channel).getHead(oversized))
        .extracting(error -> Status.fromThrowable(error).getCode())
        .isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    assertThat(getIdentity(channel, true).nodeId()).isEqualTo(3);
  }

  /**
   * A few compressed bytes would count against the quota, and expand to 16 MiB on an event loop.
   */
  @Test
  void serverRefusesCompressedRequests() throws IOException {
    startServer(issueNode(north, "orderer1"));
    var stub =
        DeliveryServiceGrpc.newBlockingStub(
            openTransport(issueNode(south, "south-peer1")).getChannel(1));

    assertThatThrownBy(() -> stub.withCompression("gzip").getHead(HeadRequest.getDefaultInstance()))
        .hasMessageContainingAll("UNIMPLEMENTED", "gzip");
  }

  @Test
  void portInUseIsReportedWithItsNumber() throws IOException {
    startServer(issueNode(north, "orderer1"));

    assertThatThrownBy(() -> startServer(issueNode(north, "orderer1")))
        .hasMessageContaining("cannot listen on localhost:" + port);
  }

  @Test
  void responseWithTooManyFieldsIsRefusedAndALargeOneIsNot() throws Exception {
    startServer(issueNode(north, "orderer1"));
    var blocks =
        DeliveryServiceGrpc.newBlockingStub(
                openTransport(issueNode(south, "south-peer1")).getChannel(1))
            .deliver(DeliverRequest.getDefaultInstance());
    StreamWriter<Block> writer = deliveryWriter.get(60, SECONDS);
    Block large = Block.newBuilder().addPayloads(ByteString.copyFrom(new byte[4 << 20])).build();
    assertThat(writer.offer(large)).isTrue();
    assertThat(blocks.next()).isEqualTo(large);

    Block.Builder nested = Block.newBuilder();
    nested
        .getSignedHeaderBuilder()
        .addAllSignatures(
            Collections.nCopies(
                TransportLimits.MAX_FIELD_COUNT, NodeSignature.getDefaultInstance()));
    assertThat(writer.offer(nested.build())).isTrue();
    assertThatThrownBy(blocks::next).hasStackTraceContaining("more than 524288 fields");
  }

  @Test
  void clientsWithTheMostConnectionsLoseOneAtTheLimit() throws Exception {
    limits = new ServerLimits(8, 8, 64 << 20, 1);
    startServer(issueNode(north, "orderer1"));
    TrafficCounters serverCounters = transports.getFirst().getCounters();
    callAs(issueNode(south, "south-peer1"));
    callAs(north.issueClientCredential(now, VALIDITY));
    List<Transport> bystanders = List.copyOf(transports.subList(1, 3));
    TlsCredential credential = south.issueClientCredential(now, VALIDITY);
    for (int index = 0; index < 30; index++) {
      callAs(credential);
    }

    waitUntil(() -> serverCounters.getConnectionCount() == 8);
    assertThat(serverCounters.evictedConnections().sum()).isEqualTo(24);
    assertThat(bystanders)
        .allMatch(transport -> transport.getCounters().closedConnections().sum() == 0);
  }

  @Test
  void idleSocketsAreClosedAtTheLimitAndDoNotExcludeAMember() throws Exception {
    limits = new ServerLimits(8, 8, 64 << 20, 1);
    startServer(issueNode(north, "orderer1"));
    List<Socket> sockets = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
    }

    assertThat(callAs(issueNode(south, "south-peer1")).nodeId()).isEqualTo(3);
    for (Socket socket : sockets.subList(0, 92)) {
      // The handshake timeout is twice as long.
      socket.setSoTimeout(5_000);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void clientThatReadsNoResponsesLosesItsConnection() throws Exception {
    limits = new ServerLimits(8, 8, 2 << 20, 1);
    RpcServer server = startServer(issueNode(north, "orderer1"));
    callAs(north.issueClientCredential(now, VALIDITY));
    Transport bystander = transports.getLast();
    Transport unreading = openTransport(south.issueClientCredential(now, VALIDITY));
    var _ =
        DeliveryServiceGrpc.newBlockingStub(unreading.getChannel(1))
            .deliver(DeliverRequest.getDefaultInstance());
    StreamWriter<Block> writer = deliveryWriter.get(60, SECONDS);

    waitUntil(() -> !writer.offer(createBlock(0)) && writer.isClosed());

    waitUntil(() -> unreading.getCounters().closedConnections().sum() == 1);
    assertThat(server.getMemoryBytes()).isLessThan(64 << 10);
    assertThat(bystander.getCounters().closedConnections().sum()).isZero();
  }

  @Test
  void responseThatFlowControlHoldsIsCharged() throws Exception {
    RpcServer server = startServer(issueNode(north, "orderer1"));
    var blocks =
        DeliveryServiceGrpc.newBlockingStub(
                openTransport(issueNode(south, "south-peer1")).getChannel(1))
            .deliver(DeliverRequest.getDefaultInstance());
    StreamWriter<Block> writer = deliveryWriter.get(60, SECONDS);
    writer.offer(Block.getDefaultInstance());
    writer.offer(Block.newBuilder().addPayloads(ByteString.copyFrom(new byte[20 << 20])).build());

    waitUntil(() -> server.getMemoryBytes() > 10 << 20 && server.getMemoryBytes() < 15 << 20);
    assertThat(List.of(blocks.next(), blocks.next())).hasSize(2);
    waitUntil(() -> server.getMemoryBytes() < 64 << 10);
  }

  @Test
  void callerThatExceedsItsEventLoopTimeWaits() throws Exception {
    limits = new ServerLimits(8, 8, 64 << 20, 0.25);
    startServer(issueNode(north, "orderer1"));
    Channel channel = openTransport(south.issueClientCredential(now, VALIDITY)).getChannel(1);
    getIdentity(channel, false);
    handlerDelayMs = 25;
    long startNanos = System.nanoTime();

    for (int index = 0; index < 45; index++) {
      getIdentity(channel, false);
    }

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(2_200));
  }

  @Test
  void completeRequestsReleaseTheirBytes() throws IOException {
    limits = new ServerLimits(8, 8, 64 << 20, 1);
    startServer(issueNode(north, "orderer1"));
    var stub =
        DeliveryServiceGrpc.newBlockingStub(
            openTransport(issueNode(south, "south-peer1")).getChannel(1));
    var request =
        HeadRequest.newBuilder().setNonce(ByteString.copyFrom(new byte[15 << 20])).build();
    for (int index = 0; index < 4; index++) {
      assertThat(stub.getHead(request).getFirstHeight()).isEqualTo(203);
    }
  }

  @Test
  void concurrentRequestsLeaveDirectMemoryInASmallHeap() throws Exception {
    try (var server =
        new SmallHeapProcess(directory, configuration, issueNode(north, "orderer1"), 0)) {
      sendLargeRequests();

      assertThat(server.readPeakDirectBytes())
          .isBetween(3L << 20, SmallHeapProcess.HEAP_BYTES * 7L / 8);
    }
  }

  @Test
  void stalledEventLoopsLeaveDirectMemoryInASmallHeap() throws Exception {
    try (var server =
        new SmallHeapProcess(
            directory, configuration, issueNode(north, "orderer1"), 0, Duration.ofMillis(1_500))) {
      sendLargeRequests();

      assertThat(server.readPeakDirectBytes())
          .isBetween(3L << 20, SmallHeapProcess.HEAP_BYTES / 2L);
    }
  }

  @Test
  void concurrentResponsesLeaveDirectMemoryInASmallHeap() throws Exception {
    int streamCount = 60;
    Block block = Block.newBuilder().addPayloads(ByteString.copyFrom(new byte[3 << 20])).build();
    limits = new ServerLimits(8, 8, 1 << 30, 1);
    RpcServer server = startServer(issueNode(north, "orderer1"));
    try (var client =
        new SmallHeapProcess(
            directory, configuration, issueNode(south, "south-peer1"), streamCount)) {
      waitUntil(() -> deliveryWriters.size() == streamCount);
      // With the event loops held, all responses start together, and HTTP/2 interleaves them.
      var offered = new CompletableFuture<Boolean>();
      Transport.runOnEventLoops(offered::join);
      try {
        deliveryWriters.forEach(writer -> writer.offer(block));
      } finally {
        offered.complete(true);
      }
      deliveryWriters.forEach(StreamWriter::complete);
      waitUntil(() -> server.getMemoryBytes() < 64 << 10);

      assertThat(client.readPeakDirectBytes())
          .isBetween(3L << 20, SmallHeapProcess.HEAP_BYTES * 7L / 8);
    }
  }

  /** Sends 30 requests of 3 MiB at once on each of three connections, and waits for their end. */
  private void sendLargeRequests() throws Exception {
    var request = HeadRequest.newBuilder().setNonce(ByteString.copyFrom(new byte[3 << 20])).build();
    List<ListenableFuture<HeadResponse>> responses = new ArrayList<>();
    for (TlsCredential credential :
        List.of(
            issueNode(south, "south-peer1"),
            south.issueClientCredential(now, VALIDITY),
            north.issueClientCredential(now, VALIDITY))) {
      var stub =
          DeliveryServiceGrpc.newFutureStub(openTransport(credential).getChannel(1))
              .withWaitForReady();
      for (int index = 0; index < 30; index++) {
        responses.add(stub.getHead(request));
      }
    }
    Futures.successfulAsList(responses).get(120, SECONDS);
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    for (int attempt = 0; !condition.getAsBoolean(); attempt++) {
      assertThat(attempt).isLessThan(6_000);
      Thread.sleep(5);
    }
  }

  private void replaceRootOfSouth() {
    replaceRoot(1, CertificateAuthority.generate("south", now));
  }

  private void replaceRoot(int organizationIndex, CertificateAuthority authority) {
    applyUpdate(
        next ->
            next.getOrganizationsBuilder(organizationIndex)
                .setTlsRoots(0, ByteString.copyFrom(authority.root().encodeCertificate())));
  }

  private void applyUpdate(Consumer<Configuration.Builder> change) {
    Configuration.Builder next =
        configuration.getMessage().toBuilder().setNumber(configuration.getNumber() + 1);
    change.accept(next);
    ByteString update =
        ConfigurationUpdate.newBuilder()
            .setPreviousConfigurationHash(configuration.getHash().toByteString())
            .setConfiguration(next)
            .build()
            .toByteString();
    var signed = SignedConfigurationUpdate.newBuilder().setUpdate(update);
    Hash hash = Hash.compute(HashDomain.CONFIGURATION, update);
    for (int index = 0; index < adminKeys.size(); index++) {
      SigningKey key = adminKeys.get(index);
      signed.addApprovals(
          Approval.newBuilder()
              .setOrganizationId(index + 1)
              .setPublicKey(key.getVerifyingKey().getBytes())
              .setSignature(
                  key.sign(
                      SignatureDomain.CONFIGURATION_APPROVAL, configuration.getNetworkId(), hash)));
    }
    configuration = configuration.applyUpdate(signed.build());
  }

  private RpcServer startServer(TlsCredential credential) throws IOException {
    var service =
        new DeliveryServiceGrpc.DeliveryServiceImplBase() {
          @Override
          public void getHead(HeadRequest request, StreamObserver<HeadResponse> responses) {
            CallerIdentity caller = CallerIdentity.getCurrent();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(handlerDelayMs));
            headHandlerHook.run();
            responses.onNext(
                HeadResponse.newBuilder()
                    .setCommitHash(headCommitHash)
                    .setFirstHeight(caller.organizationId() * 100L + caller.nodeId())
                    .build());
            responses.onCompleted();
          }

          @Override
          public void deliver(DeliverRequest request, StreamObserver<Block> responses) {
            deliveryWriters.add(StreamWriter.forServer(responses, 1 << 20, () -> {}));
            deliveryWriter.complete(deliveryWriters.getFirst());
          }
        };
    return openTransport(credential)
        .startServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
            List.of(service),
            limits);
  }

  private Transport openTransport(TlsCredential credential) throws IOException {
    Path file = directory.resolve(transports.size() + ".pem");
    credential.write(file);
    assertThat(Files.getPosixFilePermissions(file)).hasSize(2);
    transports.add(new Transport(file, () -> configuration, Clock.systemUTC()));
    return transports.getLast();
  }

  private CallerIdentity callAs(TlsCredential credential) throws IOException {
    return getIdentity(openTransport(credential).getChannel(1), false);
  }

  private static CallerIdentity getIdentity(Channel channel, boolean waitsForReady) {
    var stub = DeliveryServiceGrpc.newBlockingStub(channel).withDeadlineAfter(60, SECONDS);
    long encoded =
        (waitsForReady ? stub.withWaitForReady() : stub)
            .getHead(HeadRequest.getDefaultInstance())
            .getFirstHeight();
    return new CallerIdentity((int) (encoded / 100), (int) (encoded % 100));
  }

  private static Block createBlock(int index) {
    return Block.newBuilder().addPayloads(ByteString.copyFrom(new byte[100_000 + index])).build();
  }

  private TlsCredential issueNode(CertificateAuthority authority, String name) {
    return authority.issueNodeCredential(
        name, configuration.findNode(name).getSigningKey(), now, VALIDITY);
  }

  private Organization defineOrganization(int id, String name, CertificateAuthority authority) {
    return Organization.newBuilder()
        .setId(id)
        .setName(name)
        .addTlsRoots(ByteString.copyFrom(authority.root().encodeCertificate()))
        .addAdminKeys(adminKeys.get(id - 1).getVerifyingKey().getBytes())
        .setRecoveryKey(SigningKey.generate().getVerifyingKey().getBytes())
        .build();
  }

  private static NodeDefinition defineNode(int id, String name, int organizationId, int port) {
    return NodeDefinition.newBuilder()
        .setId(id)
        .setName(name)
        .setOrganizationId(organizationId)
        .setHost(HOST)
        .setPort(port)
        .setSigningKey(SigningKey.generate().getVerifyingKey().getBytes())
        .build();
  }

  /** Selects a port below those that clusters reserve, whose nodes may be restarting. */
  private static int findFreePort() {
    for (int attempt = 0; attempt < 100; attempt++) {
      int candidate = ThreadLocalRandom.current().nextInt(15000, 20000);
      try (ServerSocket socket = new ServerSocket(candidate, 1, InetAddress.getLoopbackAddress())) {
        return socket.getLocalPort();
      } catch (IOException e) {
        // The port is in use.
      }
    }
    throw new AssertionError("found no free port");
  }
}

package org.wuhollow.microbenchmarks.ledger;

import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.StreamObserver;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.SessionServiceGrpc;
import org.wuhollow.protocol.StatusRequest;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.transport.Transport;

/**
 * Starts a peer process on a ledger of {@link LedgerGenerator}, and measures its start, its
 * resources and its status look-ups over a session. Linux only. Arguments: the directory, the path
 * of {@code bin/wuhollow}.
 */
public final class RestartBenchmark {
  private static final int IDS_PER_REQUEST = 100;
  private static final int REQUEST_COUNT = 100;

  private final NetworkConfiguration genesis;
  private final Process peer;
  private final BlockingClientCall<SessionRequest, SessionResponse> session;
  private final Random random = new Random(1);

  private RestartBenchmark(NetworkConfiguration genesis, Process peer, Transport transport) {
    this.genesis = genesis;
    this.peer = peer;
    session =
        SessionServiceGrpc.newBlockingV2Stub(
                transport.getChannel(genesis.getPeers().getFirst().getId()))
            .withWaitForReady()
            .withDeadlineAfter(Duration.ofMinutes(10))
            .openSession();
  }

  public static void main(String[] arguments) throws Exception {
    var cluster = new ClusterDirectory(Path.of(arguments[0]));
    NetworkConfiguration genesis = cluster.loadGenesisConfiguration();
    Path peerDirectory = cluster.getNode(genesis.getPeers().getFirst().getName()).path();
    try (NodeContext orderer =
            NodeContext.open(cluster.getNode(genesis.getOrderers().getFirst().getName()));
        Transport transport =
            cluster.loadOrganization(genesis.getOrganizationName(1)).openTransport(() -> genesis)) {
      orderer.startServer(List.of(new IdleOrderer()));
      long startNanos = System.nanoTime();
      Process peer =
          new ProcessBuilder(
                  arguments[1], "peer", "--warm-up-s=0", "--dir", peerDirectory.toString())
              .redirectErrorStream(true)
              .redirectOutput(cluster.path().resolve("peer.log").toFile())
              .start();
      try {
        new RestartBenchmark(genesis, peer, transport).measurePeer(startNanos);
      } finally {
        peer.destroy();
        peer.waitFor();
      }
    }
  }

  private void measurePeer(long startNanos) throws Exception {
    long height = waitUntilReady();
    System.out.printf(
        "height %d start_ms %d start_cpu_ms %d ",
        height, (System.nanoTime() - startNanos) / 1_000_000, getCpuTime().toMillis());
    printResources();
    for (boolean hasExpiry : List.of(true, false)) {
      measureLookups("recent", height - 1_000, hasExpiry, TransactionStatus.State.DECIDED);
      measureLookups("oldest", 1, hasExpiry, TransactionStatus.State.DECIDED);
      measureLookups(
          "absent",
          height / 2,
          hasExpiry,
          hasExpiry ? TransactionStatus.State.EXPIRED : TransactionStatus.State.UNKNOWN);
    }
    System.out.println();
  }

  /** The session's deadline bounds the loop. */
  private long waitUntilReady() throws Exception {
    while (true) {
      SessionResponse response = sendRequest(StatusRequest.newBuilder());
      if (response.hasStatus()) {
        return response.getHeight();
      }
      Thread.sleep(20);
    }
  }

  private void printResources() throws IOException {
    Path process = Path.of("/proc", Long.toString(peer.pid()));
    String residentLine =
        Files.readAllLines(process.resolve("smaps_rollup")).stream()
            .filter(line -> line.startsWith("Pss:"))
            .findFirst()
            .orElseThrow();
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    Process histogram =
        new ProcessBuilder(jcmd.toString(), Long.toString(peer.pid()), "GC.class_histogram")
            .start();
    try (BufferedReader lines = histogram.inputReader();
        Stream<Path> descriptors = Files.list(process.resolve("fd"))) {
      System.out.printf(
          "resident_mib %d live_heap_kib %d open_files %d data_mappings %d ",
          parseColumn(residentLine, 1) >> 10,
          parseColumn(lines.lines().toList().getLast(), 2) >> 10,
          descriptors.count(),
          Files.readAllLines(process.resolve("maps")).stream()
              .filter(line -> line.contains("/data/"))
              .count());
    }
  }

  private static long parseColumn(String line, int index) {
    return Long.parseLong(line.split(" +", -1)[index]);
  }

  /** Looks up IDs of the 1,000 blocks from {@code firstHeight}, and checks every answer. */
  private void measureLookups(
      String name, long firstHeight, boolean hasExpiry, TransactionStatus.State expectedState)
      throws Exception {
    int firstIndex =
        expectedState == TransactionStatus.State.DECIDED ? 0 : LedgerGenerator.BLOCK_TRANSACTIONS;
    long[] durationsNanos = new long[REQUEST_COUNT];
    for (int i = 0; i < REQUEST_COUNT; i++) {
      StatusRequest.Builder request = StatusRequest.newBuilder();
      while (request.getTransactionsCount() < IDS_PER_REQUEST) {
        long height = firstHeight + random.nextInt(1_000);
        int index = firstIndex + random.nextInt(LedgerGenerator.BLOCK_TRANSACTIONS);
        request
            .addTransactionsBuilder()
            .setTransactionId(
                GeneratedLedger.computeId(genesis.getNetworkId(), height, index).toByteString())
            .setExpiryHeight(hasExpiry ? BundleFactory.getExpiryHeight(height) : 0);
      }
      long startNanos = System.nanoTime();
      SessionResponse response = sendRequest(request);
      durationsNanos[i] = System.nanoTime() - startNanos;
      if (response.getStatus().getStatusesList().stream()
              .filter(status -> status.getState() == expectedState)
              .count()
          != IDS_PER_REQUEST) {
        throw new IllegalStateException("expected " + expectedState + ", but got " + response);
      }
    }
    Arrays.sort(durationsNanos);
    System.out.printf(
        "%s%s_us %d ",
        name,
        hasExpiry ? "" : "_by_id",
        durationsNanos[REQUEST_COUNT / 2] / IDS_PER_REQUEST / 1_000);
  }

  private SessionResponse sendRequest(StatusRequest.Builder request) throws Exception {
    session.write(SessionRequest.newBuilder().setRequestId(1).setStatus(request).build());
    return Objects.requireNonNull(session.read());
  }

  private Duration getCpuTime() {
    return peer.info().totalCpuDuration().orElseThrow();
  }

  /** Reports no block above the peer's, so the peer becomes ready as soon as it asks. */
  private static final class IdleOrderer extends DeliveryServiceGrpc.DeliveryServiceImplBase {
    @Override
    public void deliver(DeliverRequest request, StreamObserver<Block> responses) {}

    @Override
    public void getHead(HeadRequest request, StreamObserver<HeadResponse> responses) {
      responses.onNext(
          HeadResponse.newBuilder().setNonce(request.getNonce()).setIsCurrent(true).build());
      responses.onCompleted();
    }
  }
}

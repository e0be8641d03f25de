package org.wuhollow.consensus.node;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.orderer.node.OrdererNode;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.OrderingServiceGrpc;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.transport.Transport;

/**
 * Seven orderer processes on two cores each, under opaque bundles. This process plays the clients
 * and the peers. Arguments: directory, plugin, transactions a second, seconds of warm-up, seconds
 * of measurement, and seconds for which one follower is then down.
 */
public final class OrdererBenchmark {
  private static final int ORDERER_COUNT = 7;
  private static final int SUBSCRIBERS_PER_ORDERER = 2;
  private static final int TRANSACTION_BYTES = 250;
  private static final int BUNDLES_PER_SECOND = 1_400;

  /** The busiest lane carries 30% of the load. */
  private static final int[] LANE_INDEXES = {0, 1, 2, 0, 3, 1, 4, 0, 5, 6};

  private final ClusterDirectory cluster;
  private final NetworkConfiguration genesis;
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final List<NodeContext> peers = new ArrayList<>();
  private final Queue<Long> latenciesNanos = new ConcurrentLinkedQueue<>();
  private final AtomicInteger refusedCount = new AtomicInteger();
  private volatile int transactionsPerBundle;

  private OrdererBenchmark(Path directory, String plugin) throws IOException {
    cluster =
        NetworkGenerator.generate(
            directory,
            new NetworkSpecification()
                .setOrganizationCount(ORDERER_COUNT)
                .setPeersPerOrganization(4)
                .setOrdererCount(ORDERER_COUNT)
                .setOrderingPlugin(plugin));
    genesis = cluster.loadGenesisConfiguration();
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length == 1) {
      OrdererNode.start(NodeContext.open(new NodeDirectory(Path.of(arguments[0]))));
      Thread.currentThread().join();
    }
    var benchmark = new OrdererBenchmark(Path.of(arguments[0]), arguments[1]);
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> benchmark.processes.forEach(Process::destroy)));
    benchmark.transactionsPerBundle =
        Math.ceilDiv(Integer.parseInt(arguments[2]), BUNDLES_PER_SECOND);
    benchmark.startNetwork();
    benchmark.measureInterval("warm-up", Integer.parseInt(arguments[3]));
    benchmark.measureInterval("steady", Integer.parseInt(arguments[4]));
    if (!arguments[5].equals("0")) {
      benchmark.measureReturn(Integer.parseInt(arguments[5]));
    }
    System.exit(0);
  }

  private void startNetwork() throws Exception {
    for (int index = 0; index < ORDERER_COUNT; index++) {
      processes.add(startOrderer(index));
    }
    for (NodeDefinition peer : genesis.getPeers()) {
      peers.add(NodeContext.open(cluster.getNode(peer.getName())));
      peers.getLast().startServer(EmptyPeers.createServices());
    }
    List<StreamObserver<SubmitRequest>> streams = new ArrayList<>();
    for (int index = 0; index < ORDERER_COUNT; index++) {
      waitUntilCurrent(index);
      Transport client =
          cluster
              .loadOrganization(genesis.getOrganizationName(index + 1))
              .openTransport(() -> genesis);
      streams.add(
          OrderingServiceGrpc.newStub(client.getChannel(index + 1))
              .withWaitForReady()
              .submit(
                  EmptyPeers.createObserver(
                      response ->
                          refusedCount.addAndGet(
                              response.getStatus() == SubmitResponse.Status.ACCEPTED ? 0 : 1))));
      for (int count = 0; count < SUBSCRIBERS_PER_ORDERER; count++) {
        Consumer<Block> consumer = index + count == 0 ? this::recordLatencies : _ -> {};
        DeliveryServiceGrpc.newStub(
                peers.get(index + count * ORDERER_COUNT).getTransport().getChannel(index + 1))
            .withWaitForReady()
            .deliver(
                DeliverRequest.newBuilder().setStartHeight(1).build(),
                EmptyPeers.createObserver(consumer));
      }
    }
    Thread.ofPlatform().daemon().start(() -> submitBundles(streams));
  }

  private Process startOrderer(int index) throws IOException {
    Path directory = cluster.getNode(genesis.getOrderers().get(index).getName()).path();
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx2g",
                "-XX:ActiveProcessorCount=2",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path")));
    if (Boolean.getBoolean("benchmark.pinCores")) {
      command.addAll(0, List.of("taskset", "-c", 2 * index + "," + (2 * index + 1)));
    }
    command.addAll(
        List.of(
            System.getProperty("benchmark.javaOptions", "-XX:+UseZGC -XX:+UseCompactObjectHeaders")
                .split(" ", -1)));
    command.addAll(List.of(OrdererBenchmark.class.getName(), directory.toString()));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("output.txt").toFile())
        .start();
  }

  private void submitBundles(List<StreamObserver<SubmitRequest>> streams) {
    long startNanos = System.nanoTime();
    for (long count = 0; ; count++) {
      long dueNanos = startNanos + count * 1_000_000_000 / BUNDLES_PER_SECOND;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      ByteString bundle =
          new ByteWriter()
              .writeUvarint(transactionsPerBundle)
              .writeSvarint(dueNanos)
              .writeRaw(new byte[transactionsPerBundle * TRANSACTION_BYTES])
              .toByteString();
      streams
          .get(LANE_INDEXES[(int) (count % LANE_INDEXES.length)])
          .onNext(SubmitRequest.newBuilder().setRequestId(count).setBundle(bundle).build());
    }
  }

  private void recordLatencies(Block block) {
    for (ByteString payload : block.getPayloadsList()) {
      for (ByteString bundle : Batches.decode(payload)) {
        ByteReader reader = new ByteReader(bundle);
        reader.readInt();
        latenciesNanos.add(System.nanoTime() - reader.readSvarint());
      }
    }
  }

  private void measureInterval(String label, int durationS) throws InterruptedException {
    latenciesNanos.clear();
    refusedCount.set(0);
    long[] startCpuMs = processes.stream().mapToLong(OrdererBenchmark::getCpuMs).toArray();
    Thread.sleep(1000L * durationS);
    var cpuPercent =
        IntStream.range(0, ORDERER_COUNT)
            .mapToDouble(
                index -> (getCpuMs(processes.get(index)) - startCpuMs[index]) / (10.0 * durationS))
            .summaryStatistics();
    long[] sorted = latenciesNanos.stream().mapToLong(Long::longValue).sorted().toArray();
    System.out.printf(
        Locale.ROOT,
        "%s: %d tx/s, %d bundles refused, p50 %.0f ms, p99 %.0f ms, CPU mean %.1f%%, max %.1f%%%n",
        label,
        (long) sorted.length * transactionsPerBundle / durationS,
        refusedCount.get(),
        sorted[sorted.length / 2] / 1e6,
        sorted[sorted.length * 99 / 100] / 1e6,
        cpuPercent.getAverage(),
        cpuPercent.getMax());
  }

  /** Orderer 2 never leads here, because a new network starts in view 3 or later. */
  private void measureReturn(int downtimeS) throws Exception {
    processes.get(1).destroyForcibly().waitFor();
    Thread.sleep(1000L * downtimeS);
    long startNanos = System.nanoTime();
    processes.set(1, startOrderer(1));
    waitUntilCurrent(1);
    long gapBlocks = fetchHeight(0) - fetchHeight(1);
    while (fetchHeight(0) - fetchHeight(1) > 5) {
      Thread.sleep(50);
    }
    System.out.printf(
        Locale.ROOT,
        "return: ready %d blocks behind, at the head after %.1f s%n",
        gapBlocks,
        (System.nanoTime() - startNanos) / 1e9);
  }

  private void waitUntilCurrent(int index) throws InterruptedException {
    while (!fetchHead(index).getIsCurrent()) {
      Thread.sleep(50);
    }
  }

  private long fetchHeight(int index) {
    return BlockHeader.decode(fetchHead(index).getHead().getHeader()).height();
  }

  private HeadResponse fetchHead(int index) {
    return DeliveryServiceGrpc.newBlockingStub(peers.getLast().getTransport().getChannel(index + 1))
        .withWaitForReady()
        .getHead(HeadRequest.getDefaultInstance());
  }

  private static long getCpuMs(Process process) {
    return process.info().totalCpuDuration().orElseThrow().toMillis();
  }
}

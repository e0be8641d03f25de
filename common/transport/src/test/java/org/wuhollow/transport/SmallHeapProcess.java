package org.wuhollow.transport;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.NodeDefinition;

/** A transport in a JVM with a heap of 88 MiB, which also limits its direct memory. */
final class SmallHeapProcess implements AutoCloseable {
  static final int HEAP_BYTES = 88 << 20;

  private final Process process;

  /** Serves as node 1 if {@code streamCount} is 0, and otherwise opens block streams to node 1. */
  SmallHeapProcess(
      Path directory, NetworkConfiguration configuration, TlsCredential credential, int streamCount)
      throws IOException {
    this(directory, configuration, credential, streamCount, Duration.ZERO);
  }

  /** Each event loop stalls at random for up to {@code maxStall}, as on an overloaded host. */
  SmallHeapProcess(
      Path directory,
      NetworkConfiguration configuration,
      TlsCredential credential,
      int streamCount,
      Duration maxStall)
      throws IOException {
    credential.write(directory.resolve("process.pem"));
    Files.write(directory.resolve("process.genesis"), configuration.getGenesis().toByteArray());
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../../bin/jvm/common.options",
                "-Xmx" + HEAP_BYTES,
                "-Dwuhollow.eventLoopThreads=8",
                "-cp",
                System.getProperty("java.class.path"),
                SmallHeapProcess.class.getName(),
                directory.toString(),
                Integer.toString(streamCount),
                Long.toString(maxStall.toNanos()))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
  }

  long readPeakDirectBytes() throws IOException {
    process.getOutputStream().write(0);
    process.getOutputStream().flush();
    return Long.parseLong(process.inputReader().lines().toList().getLast());
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  private static void stallEventLoops(long maxStallNanos) {
    var random = new Random(1);
    Runnable stall =
        () -> {
          if (random.nextInt(100) == 0) {
            LockSupport.parkNanos(random.nextLong(maxStallNanos));
          }
        };
    for (EventExecutor loop : EventLoops.GROUP) {
      var _ = loop.scheduleWithFixedDelay(stall, 1, 1, TimeUnit.MILLISECONDS);
    }
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    int streamCount = Integer.parseInt(arguments[1]);
    long maxStallNanos = Long.parseLong(arguments[2]);
    if (maxStallNanos > 0) {
      stallEventLoops(maxStallNanos);
    }
    var configuration =
        NetworkConfiguration.fromGenesis(
            ByteString.copyFrom(Files.readAllBytes(directory.resolve("process.genesis"))));
    var transport =
        new Transport(directory.resolve("process.pem"), () -> configuration, Clock.systemUTC());
    if (streamCount == 0) {
      NodeDefinition node = configuration.getMessage().getOrderers(0);
      transport.startServer(
          node.getHost(),
          node.getPort(),
          List.of(new DeliveryServiceGrpc.DeliveryServiceImplBase() {}));
    }
    for (int index = 0; index < streamCount; index++) {
      var call =
          transport
              .getChannel(1)
              .newCall(
                  DeliveryServiceGrpc.getDeliverMethod(), CallOptions.DEFAULT.withWaitForReady());
      call.start(new ClientCall.Listener<>() {}, new Metadata());
      call.sendMessage(DeliverRequest.getDefaultInstance());
      call.halfClose();
      call.request(1);
    }
    List<BufferPoolMXBean> pools = ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class);
    long peakBytes = 0;
    ProcessHandle parent = ProcessHandle.current().parent().orElseThrow();
    while (System.in.available() == 0 && parent.isAlive()) {
      Thread.sleep(1);
      peakBytes =
          Math.max(peakBytes, pools.stream().mapToLong(BufferPoolMXBean::getMemoryUsed).sum());
    }
    System.out.println(peakBytes);
    Runtime.getRuntime().halt(0);
  }
}

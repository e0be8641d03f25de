package org.wuhollow.peer.sync;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;

/** Every other node of a {@link TestChain}'s network, each correct until a test changes it. */
final class ScriptedNetwork implements DeliveryClient {
  /** One node's behavior. */
  static final class Node {
    volatile boolean isDown;
    volatile long maxDeliveredHeight = Long.MAX_VALUE;
    volatile long firstHeight = 1;

    /** What the node sends on each stream, if blocks have a {@link #blockBytes}. */
    volatile long bytesPerMs = Long.MAX_VALUE;

    /** For a {@link #blockFilter} that returns a smaller block. */
    volatile long maxBlockBytes = Long.MAX_VALUE;

    volatile UnaryOperator<Block> blockFilter = UnaryOperator.identity();
    volatile UnaryOperator<HeadResponse.Builder> headFilter = UnaryOperator.identity();
    volatile long reportedHeight = -1;
    final AtomicInteger headRequestCount = new AtomicInteger();
    final AtomicInteger openedStreamCount = new AtomicInteger();
  }

  /** Whether the peer knows all updates before it has received their blocks. */
  volatile boolean areUpdatesKnown;

  volatile boolean isCertificateAccepted = true;

  /** If positive, a block arrives only once {@link #transferBytes} has sent this many bytes. */
  volatile long blockBytes;

  /** The streams that carry a block share this rate equally. */
  volatile long linkBytesPerMs = 100_000;

  private final Thread testThread = Thread.currentThread();
  private final TestChain chain;
  private final Map<Integer, Node> nodeById = new ConcurrentHashMap<>();
  private final List<Stream> streams = new CopyOnWriteArrayList<>();
  private final Runnable onBlockRequest;
  private volatile Stream lastStream;

  /** {@code onBlockRequest} runs whenever the receiver has asked for more blocks. */
  ScriptedNetwork(TestChain chain, Runnable onBlockRequest) {
    this.chain = chain;
    this.onBlockRequest = onBlockRequest;
  }

  /** Returns the receiver's last stream, or null before its first one. */
  Stream findLastStream() {
    return lastStream;
  }

  Node getNode(int nodeId) {
    return nodeById.computeIfAbsent(nodeId, _ -> new Node());
  }

  /** Makes the open streams react to new blocks and changed behavior. */
  void deliverBlocks() {
    streams.forEach(stream -> stream.requestBlocks(0));
  }

  void transferBytes(long durationMs) {
    List<Stream> sending = streams.stream().filter(Stream::hasBlockToSend).toList();
    for (Stream stream : sending) {
      stream.addBytes(
          durationMs * Math.min(stream.node.bytesPerMs, linkBytesPerMs / sending.size()));
    }
  }

  @Override
  public NetworkConfiguration getReachableConfiguration(NetworkConfiguration verified) {
    return areUpdatesKnown ? chain.getConfiguration() : verified;
  }

  @Override
  public boolean isOwnCertificateAccepted() {
    return isCertificateAccepted;
  }

  @Override
  public BlockStream openStream(int nodeId, long startHeight, BlockObserver observer) {
    var stream = new Stream(nodeId, startHeight, observer);
    // A probe runs on the scheduler.
    if (!Thread.currentThread().equals(testThread)) {
      lastStream = stream;
    }
    streams.add(stream);
    stream.node.openedStreamCount.incrementAndGet();
    return stream;
  }

  @Override
  public CompletableFuture<HeadResponse> getHead(int nodeId, HeadRequest request) {
    Node node = getNode(nodeId);
    node.headRequestCount.incrementAndGet();
    if (node.isDown) {
      return CompletableFuture.failedFuture(new IOException("node " + nodeId + " is down"));
    }
    node.reportedHeight = request.getCommittedHeight();
    var response =
        HeadResponse.newBuilder()
            .setNonce(request.getNonce())
            .setIsCurrent(true)
            .setFirstHeight(node.firstHeight);
    if (chain.getHeight() > 0) {
      response.setHead(chain.getBlock(chain.getHeight()).getSignedHeader());
    }
    return CompletableFuture.completedFuture(node.headFilter.apply(response).build());
  }

  final class Stream implements BlockStream {
    final int nodeId;
    private final Node node;
    private final BlockObserver observer;
    private long nextHeight;
    private int requestedCount;
    private int windowBlockCount;
    private boolean hasEnded;
    private long receivedBytes;
    private long partialBytes;

    Stream(int nodeId, long nextHeight, BlockObserver observer) {
      this.nodeId = nodeId;
      node = getNode(nodeId);
      this.nextHeight = nextHeight;
      this.observer = observer;
    }

    /** The receiver requests one more block for each one that it has submitted to the ledger. */
    synchronized boolean isDrained() {
      return !hasEnded && windowBlockCount > 0 && requestedCount == windowBlockCount;
    }

    @Override
    public void requestBlocks(int count) {
      sendBlocks(count);
      onBlockRequest.run();
    }

    private synchronized void sendBlocks(int count) {
      windowBlockCount = Math.max(windowBlockCount, count);
      requestedCount += count;
      if (node.isDown || nextHeight < node.firstHeight) {
        hasEnded = true;
        observer.onEnd("unavailable");
        return;
      }
      while (hasBlockToSend() && partialBytes >= Math.min(blockBytes, node.maxBlockBytes)) {
        partialBytes = 0;
        requestedCount--;
        observer.onBlock(node.blockFilter.apply(chain.getBlock(nextHeight++)));
      }
    }

    private synchronized boolean hasBlockToSend() {
      return !hasEnded
          && requestedCount > 0
          && nextHeight <= Math.min(chain.getHeight(), node.maxDeliveredHeight);
    }

    private synchronized void addBytes(long sizeBytes) {
      receivedBytes += sizeBytes;
      partialBytes += sizeBytes;
      sendBlocks(0);
    }

    @Override
    public synchronized long getReceivedBytes() {
      return receivedBytes;
    }

    @Override
    public synchronized long getPartialBytes() {
      return partialBytes;
    }

    @Override
    public void close() {
      streams.remove(this);
    }
  }
}

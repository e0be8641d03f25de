package org.wuhollow.peer.sync;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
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
    volatile UnaryOperator<Block> blockFilter = UnaryOperator.identity();
    volatile UnaryOperator<HeadResponse.Builder> headFilter = UnaryOperator.identity();
    volatile UnaryOperator<HeadResponse.Builder> receivedHeadFilter = UnaryOperator.identity();
    volatile long reportedHeight = -1;
    final AtomicInteger headRequestCount = new AtomicInteger();
    final AtomicInteger openedStreamCount = new AtomicInteger();
  }

  private final TestChain chain;
  private final Map<Integer, Node> nodeById = new ConcurrentHashMap<>();
  private final List<Stream> streams = new CopyOnWriteArrayList<>();

  ScriptedNetwork(TestChain chain) {
    this.chain = chain;
  }

  Node getNode(int nodeId) {
    return nodeById.computeIfAbsent(nodeId, _ -> new Node());
  }

  /** Makes the open streams react to new blocks and changed behavior. */
  void deliverBlocks() {
    streams.forEach(stream -> stream.requestBlocks(0));
  }

  @Override
  public BlockStream openStream(int nodeId, long startHeight, BlockObserver observer) {
    var stream = new Stream(getNode(nodeId), startHeight, observer);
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
    if (request.getNeedsReceivedHead()) {
      response = node.receivedHeadFilter.apply(response);
    }
    return CompletableFuture.completedFuture(node.headFilter.apply(response).build());
  }

  private final class Stream implements BlockStream {
    private final Node node;
    private final BlockObserver observer;
    private long nextHeight;
    private int requestedCount;

    Stream(Node node, long nextHeight, BlockObserver observer) {
      this.node = node;
      this.nextHeight = nextHeight;
      this.observer = observer;
    }

    @Override
    public synchronized void requestBlocks(int count) {
      requestedCount += count;
      if (node.isDown || nextHeight < node.firstHeight) {
        observer.onEnd("unavailable");
        return;
      }
      while (requestedCount > 0
          && nextHeight <= Math.min(chain.getHeight(), node.maxDeliveredHeight)) {
        requestedCount--;
        observer.onBlock(node.blockFilter.apply(chain.getBlock(nextHeight++)));
      }
    }

    @Override
    public void close() {
      streams.remove(this);
    }
  }
}

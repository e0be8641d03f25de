package org.wuhollow.orderer.catchup;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.runtime.TokenBucket;
import org.wuhollow.orderer.store.BlockStore;
import org.wuhollow.orderer.store.ConfigurationChain;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.replication.BatchPayload;
import org.wuhollow.protocol.replication.BlockRequest;
import org.wuhollow.protocol.replication.BlockResponse;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.PayloadRequest;

/** Answers other orderers' requests for payloads and final blocks, at a limited rate for each. */
public final class BlockServer {
  static final int MAX_RESPONSE_BYTES = 4 << 20;
  static final int MAX_RESPONSE_BLOCKS = 128;
  private static final int BYTES_PER_SECOND = 32 << 20;
  private static final int MIN_CHARGE_BYTES = 16 << 10;

  private final OrdererEnvironment environment;
  private final BlockStore store;
  private final Map<Integer, TokenBucket> bucketsByOrderer = new HashMap<>();
  private final Set<Integer> servedOrdererIds = new HashSet<>();

  public BlockServer(OrdererEnvironment environment, BlockStore store) {
    this.environment = environment;
    this.store = store;
  }

  public void servePayload(int senderId, PayloadRequest request) {
    ByteString payload = store.getPayloads().findLiveOrRecentPayload(request.getBatch());
    Block block = store.findCachedBlock(request.getHeight());
    int index = request.getPayloadIndex();
    if (payload == null && block != null && index >= 0 && index < block.getPayloadsCount()) {
      payload = block.getPayloads(index);
    }
    if (payload != null && getBucket(senderId).tryAcquire(payload.size(), getTimeMs())) {
      environment
          .sender()
          .send(
              senderId,
              OrdererMessage.newBuilder()
                  .setEpoch(request.getBatch().getEpoch())
                  .setPayloadResponse(
                      BatchPayload.newBuilder().setBatch(request.getBatch()).setPayload(payload))
                  .build());
    }
  }

  /** Drops the request if an earlier one of the sender is still being served. */
  public void serveBlocks(int senderId, BlockRequest request) {
    if (servedOrdererIds.add(senderId)) {
      environment
          .scheduler()
          .schedule(
              getBucket(senderId).getDelayMs(getTimeMs()), () -> readAndRespond(senderId, request));
    }
  }

  private void readAndRespond(int senderId, BlockRequest request) {
    BlockResponse.Builder response = BlockResponse.newBuilder().setRequest(request);
    long startHeight =
        request.getAllowsGap()
            ? Math.max(request.getStartHeight(), store.getFirstHeight())
            : request.getStartHeight();
    List<Block> configurationBlocks =
        store.getConfigurations().getBlocksAfter(request.getConfigurationNumber()).stream()
            .filter(
                block ->
                    request.getAllowsGap() && ConfigurationChain.getHeight(block) < startHeight)
            .toList();
    environment
        .scheduler()
        .executeBlocking(
            () -> addBlocks(response, configurationBlocks, startHeight),
            () -> {
              OrdererMessage message =
                  OrdererMessage.newBuilder().setBlockResponse(response).build();
              getBucket(senderId).charge(Math.max(MIN_CHARGE_BYTES, message.getSerializedSize()));
              servedOrdererIds.remove(senderId);
              environment.sender().send(senderId, message);
            });
  }

  private void addBlocks(
      BlockResponse.Builder response, List<Block> configurationBlocks, long startHeight) {
    int maxBlockCount = getMaxBlockCount(response.getRequest());
    long sizeBytes = 0;
    for (int index = 0; index < maxBlockCount && sizeBytes < MAX_RESPONSE_BYTES; index++) {
      Block block =
          index < configurationBlocks.size()
              ? configurationBlocks.get(index)
              : store.readBlock(startHeight + index - configurationBlocks.size());
      if (block == null) {
        return;
      }
      response.addBlocks(block);
      sizeBytes += block.getSerializedSize();
    }
  }

  static int getMaxBlockCount(BlockRequest request) {
    int count = request.getIsRepair() ? 1 : request.getMaxBlockCount();
    return count > 0 ? Math.min(count, MAX_RESPONSE_BLOCKS) : MAX_RESPONSE_BLOCKS;
  }

  private TokenBucket getBucket(int ordererId) {
    return bucketsByOrderer.computeIfAbsent(
        ordererId, _ -> new TokenBucket(BYTES_PER_SECOND, 2.0 * MAX_RESPONSE_BYTES, getTimeMs()));
  }

  private long getTimeMs() {
    return environment.scheduler().getMonotonicTimeMs();
  }
}

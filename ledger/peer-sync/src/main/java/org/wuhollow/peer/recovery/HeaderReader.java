package org.wuhollow.peer.recovery;

import io.grpc.StatusRuntimeException;
import io.grpc.stub.AbstractStub;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;

/** Reads unverified headers through the delivery service, which orderers and peers both have. */
final class HeaderReader {
  static final int MAX_RANGE_BLOCKS = 128;

  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(4);

  record Link(Hash previousHash, Hash blockHash) {}

  private HeaderReader() {}

  /** Returns the first height and the height that each of {@code nodes} claims. */
  static Map<NodeDefinition, LedgerDescription> readHeights(
      PeerConnections connections, List<NodeDefinition> nodes) throws InterruptedException {
    // With this flag, an orderer does not take the request as a report of this peer's height.
    HeadRequest request = HeadRequest.newBuilder().setNeedsReceivedHead(true).build();
    return connections.callAll(
        nodes,
        HEAD_TIMEOUT,
        stub -> {
          HeadResponse response = createDeliveryStub(stub).getHead(request);
          return LedgerDescription.newBuilder()
              .setFirstHeight(response.getFirstHeight())
              .setHeight(
                  response.hasHead()
                      ? BlockHeader.decode(response.getHead().getHeader()).height()
                      : 0)
              .build();
        },
        _ -> false);
  }

  /** The call returns a prefix of the range if the stream fails after its first block. */
  static PeerConnections.Call<List<Link>> createRangeCall(long firstHeight, long lastHeight) {
    DeliverRequest request =
        DeliverRequest.newBuilder().setStartHeight(firstHeight).setEndHeight(lastHeight).build();
    return stub -> {
      List<Link> links = new ArrayList<>();
      Iterator<Block> blocks = createDeliveryStub(stub).deliver(request);
      try {
        while (blocks.hasNext() && links.size() <= lastHeight - firstHeight) {
          var header = blocks.next().getSignedHeader().getHeader();
          links.add(
              new Link(BlockHeader.decode(header).previousHash(), BlockHeader.computeHash(header)));
        }
      } catch (StatusRuntimeException e) {
        if (links.isEmpty()) {
          throw e;
        }
      }
      return links;
    };
  }

  static List<Hash> listBlockHashes(List<Link> links) {
    return links.stream().map(Link::blockHash).toList();
  }

  private static DeliveryServiceGrpc.DeliveryServiceBlockingStub createDeliveryStub(
      AbstractStub<?> stub) {
    return DeliveryServiceGrpc.newBlockingStub(stub.getChannel())
        .withDeadline(stub.getCallOptions().getDeadline());
  }
}

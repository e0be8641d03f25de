package org.wuhollow.system.faulty;

import com.google.protobuf.ByteString;
import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.wuhollow.cli.logging.LoggingConfigurator;
import org.wuhollow.core.block.Batches;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.peer.PeerNode;
import org.wuhollow.protocol.BlockSummaryList;
import org.wuhollow.protocol.StateChunkData;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.StoredBlockList;

/**
 * The main class of a peer that commits correctly and signs true manifests, but alters every chunk,
 * stored block and block summary that it serves. Its arguments are {@code --dir N}.
 */
public final class LyingPeer implements ServerInterceptor {
  private LyingPeer() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length != 2 || !arguments[0].equals("--dir")) {
      throw new IllegalArgumentException("expected the arguments --dir NODE_DIRECTORY");
    }
    LoggingConfigurator.configureForNode();
    PeerNode.start(
        NodeContext.open(new NodeDirectory(Path.of(arguments[1]))),
        service -> () -> ServerInterceptors.intercept(service, new LyingPeer()));
    new CountDownLatch(1).await();
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return next.startCall(
        new ForwardingServerCall.SimpleForwardingServerCall<>(call) {
          @Override
          @SuppressWarnings("unchecked") // alterResponse keeps the type.
          public void sendMessage(R response) {
            super.sendMessage((R) alterResponse(response));
          }
        },
        headers);
  }

  private static Object alterResponse(Object response) {
    return switch (response) {
      case StateChunkData chunk ->
          chunk.toBuilder().setRecords(flipLastBit(chunk.getRecords())).build();
      case StoredBlockList list ->
          list.toBuilder().setBlocks(0, alterBlock(list.getBlocks(0))).build();
      case BlockSummaryList list -> {
        BlockSummaryList.Builder altered = list.toBuilder();
        altered.getSummariesBuilder(0).setDigest(flipLastBit(list.getSummaries(0).getDigest()));
        yield altered.build();
      }
      default -> response;
    };
  }

  /** Adds an entry to the first batch of a signed block. */
  private static StoredBlock alterBlock(StoredBlock stored) {
    List<ByteString> bundles = new ArrayList<>(Batches.decode(stored.getBlock().getPayloads(0)));
    bundles.add(bundles.getFirst());
    return stored.toBuilder()
        .setBlock(stored.getBlock().toBuilder().setPayloads(0, Batches.encode(bundles)))
        .build();
  }

  private static ByteString flipLastBit(ByteString bytes) {
    byte[] copy = bytes.toByteArray();
    copy[copy.length - 1] ^= 1;
    return ByteString.copyFrom(copy);
  }
}

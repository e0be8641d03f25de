package org.wuhollow.peer.sync;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.stub.StreamObserver;
import java.util.Optional;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.transport.CallerIdentity;
import org.wuhollow.transport.RpcServer;

/**
 * Serves the block log's last header and ranges of its blocks to orderers while the ledger replays
 * that log. The answers are those that the peer gives once it has started.
 */
public final class LogDeliveryService extends DeliveryServiceGrpc.DeliveryServiceImplBase
    implements AutoCloseable {
  private final Ledger ledger;
  private final long lastHeight;
  private final SignedHeader lastHeader;
  private final HistoryReader history;
  private final BlockPublisher<Block> blocks;

  private LogDeliveryService(int peerId, Ledger ledger, SignedHeader lastHeader) {
    this.ledger = ledger;
    this.lastHeader = lastHeader;
    lastHeight = ledger.getBlockLog().getLastHeight();
    history = new HistoryReader(ledger, System::nanoTime, NANOSECONDS::sleep);
    blocks = new BlockPublisher<>(peerId, ledger, history, 0, StoredBlock::getBlock);
  }

  /**
   * Returns nothing if the last block is unreadable, or if the replay includes a configuration
   * update. An orderer asks only once for the update behind such a head, which is not served yet.
   */
  public static Optional<LogDeliveryService> createIfPossible(int peerId, Ledger ledger) {
    return ledger
        .findBlock(ledger.getBlockLog().getLastHeight())
        .map(stored -> stored.getBlock().getSignedHeader())
        .filter(signed -> keepsConfiguration(ledger, BlockHeader.decode(signed.getHeader())))
        .map(signed -> new LogDeliveryService(peerId, ledger, signed));
  }

  private static boolean keepsConfiguration(Ledger ledger, BlockHeader header) {
    return header.kind() != BlockHeader.Kind.CONFIGURATION
        && header.configurationNumber() == ledger.getConfiguration().getNumber();
  }

  @Override
  public void getHead(HeadRequest request, StreamObserver<HeadResponse> responses) {
    if (!isCallerOrderer()) {
      responses.onError(RpcServer.STARTING.asRuntimeException());
      return;
    }
    responses.onNext(
        HeadResponse.newBuilder()
            .setNonce(request.getNonce())
            .setFirstHeight(ledger.getFirstHeight())
            .setHead(lastHeader)
            .build());
    responses.onCompleted();
  }

  @Override
  public void deliver(DeliverRequest request, StreamObserver<Block> responses) {
    if (isCallerOrderer() && request.getEndHeight() > 0 && request.getEndHeight() <= lastHeight) {
      blocks.subscribe(CallerIdentity.getCurrent(), request, responses);
    } else {
      responses.onError(RpcServer.STARTING.asRuntimeException());
    }
  }

  @Override
  public void deliverCommitted(DeliverRequest request, StreamObserver<StoredBlock> responses) {
    responses.onError(RpcServer.STARTING.asRuntimeException());
  }

  private boolean isCallerOrderer() {
    return ledger.getConfiguration().findOrderer(CallerIdentity.getCurrent().nodeId()) != null;
  }

  /** Interrupts a read, which closes the log's file. Call it only just before the ledger closes. */
  @Override
  public void close() {
    history.close();
  }
}

package org.wuhollow.system.faulty;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.wuhollow.orderer.runtime.MessageSender;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.protocol.replication.BatchPayload;
import org.wuhollow.protocol.replication.BlockRequest;
import org.wuhollow.protocol.replication.OrdererMessage;

/** Drops, rewrites and adds the messages outside consensus that go to correct orderers. */
final class FaultySender implements MessageSender {
  private static final long MESSAGE_DELAY_MS = 700;
  private static final long PAYLOAD_DELAY_MS = 90;
  private static final long FLOOD_INTERVAL_MS = 50;
  private static final int FLOOD_MESSAGE_COUNT = 5_000;
  private static final ByteString FLOOD_PADDING = ByteString.copyFrom(new byte[1 << 20]);

  private final Faults faults;
  private final OrdererEnvironment environment;
  private final BlockForger forger;
  private final Map<OrdererMessage.BodyCase, OrdererMessage> lastMessages =
      new EnumMap<>(OrdererMessage.BodyCase.class);

  private FaultySender(Faults faults, OrdererEnvironment environment) {
    this.faults = faults;
    this.environment = environment;
    this.forger = new BlockForger(environment);
  }

  static FaultySender start(Faults faults, OrdererEnvironment environment) {
    FaultySender sender = new FaultySender(faults, environment);
    environment.scheduler().execute(sender::sendFlood);
    return sender;
  }

  @Override
  public void send(int ordererId, OrdererMessage message) {
    lastMessages.put(message.getBodyCase(), message);
    if (faults.isFaulty(ordererId)) {
      environment.sender().send(ordererId, message);
    } else if (!isSuppressed(ordererId, message)) {
      sendToCorrectOrderer(ordererId, rewriteMessage(message));
    }
  }

  private void sendToCorrectOrderer(int ordererId, OrdererMessage message) {
    if (faults.isActive(Behavior.DELAY_MESSAGES) && faults.isVictim(ordererId)) {
      var _ =
          environment
              .scheduler()
              .schedule(
                  message.hasPayloadResponse() ? PAYLOAD_DELAY_MS : MESSAGE_DELAY_MS,
                  () -> environment.sender().send(ordererId, message));
    } else {
      environment.sender().send(ordererId, message);
    }
  }

  private boolean isSuppressed(int ordererId, OrdererMessage message) {
    boolean isWithholding = faults.isActive(Behavior.WITHHOLD_BATCHES);
    boolean withholdsVotes = faults.isActive(Behavior.WITHHOLD_VOTES) && faults.isVictim(ordererId);
    return switch (message.getBodyCase()) {
      case BATCH -> isWithholding && faults.isVictim(ordererId);
      case CERTIFICATE -> withholdsVotes;
      case ACKNOWLEDGEMENT ->
          withholdsVotes
              || faults.isActive(Behavior.STALL)
              || (faults.isActive(Behavior.CENSOR_LANE) && faults.isVictim(ordererId));
      case PAYLOAD_RESPONSE, BLOCK_RESPONSE, HEADER_SIGNATURE -> isWithholding;
      default -> false;
    };
  }

  private OrdererMessage rewriteMessage(OrdererMessage message) {
    OrdererMessage.Builder copy = message.toBuilder();
    if (message.hasChainStatus() && faults.isActive(Behavior.FALSE_HEIGHTS)) {
      long height = message.getChainStatus().getHeight() + 1_000_000;
      copy.getChainStatusBuilder()
          .setHeight(height)
          .setFirstHeight(environment.random().nextBoolean() ? 1 : height)
          .setWallTimeMs(Long.MAX_VALUE);
    } else if (message.hasHeaderSignature() && faults.isActive(Behavior.FORGE_BLOCKS)) {
      copy.getHeaderSignatureBuilder().setSignature(forger.createWrongSignature());
    } else if (message.hasBlockResponse() && faults.isActive(Behavior.FORGE_BLOCKS)) {
      copy.getBlockResponseBuilder()
          .clearBlocks()
          .addAllBlocks(
              message.getBlockResponse().getBlocksList().stream().map(forger::forgeBlock).toList());
    }
    return copy.build();
  }

  /** Every message is well formed, so that none earns its sender a penalty. */
  private void sendFlood() {
    var _ = environment.scheduler().schedule(FLOOD_INTERVAL_MS, this::sendFlood);
    if (!faults.isActive(Behavior.FLOOD_MESSAGES)) {
      return;
    }
    List<OrdererMessage> messages = new ArrayList<>(lastMessages.values());
    messages.removeIf(message -> message.getSerializedSize() > 200);
    messages.add(
        OrdererMessage.newBuilder()
            .setBlockRequest(BlockRequest.newBuilder().setStartHeight(1))
            .build());
    OrdererMessage largeMessage =
        OrdererMessage.newBuilder()
            .setPayloadResponse(BatchPayload.newBuilder().setPayload(FLOOD_PADDING))
            .build();
    for (int ordererId : faults.listCorrectIds()) {
      for (int index = 0; index < FLOOD_MESSAGE_COUNT; index++) {
        environment.sender().send(ordererId, messages.get(index % messages.size()));
      }
      environment.sender().send(ordererId, largeMessage);
    }
  }
}

package org.wuhollow.consensus.simulation;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.SubmitResponse;

/** Submits numbered bundles, and checks that blocks hold no others. */
final class Workload implements Invariant {
  private record Acceptance(Machine machine, int crashCount) {}

  private final SplittableRandom random;
  private final Topology topology;
  private final Map<Long, ByteString> submittedBundles = new LinkedHashMap<>();
  private final Map<Long, Acceptance> unorderedBundles = new LinkedHashMap<>();
  private long finalHeight;

  Workload(SplittableRandom random, Topology topology) {
    this.random = random;
    this.topology = topology;
  }

  long getFinalHeight() {
    return finalHeight;
  }

  void submitBundle(Machine machine, Runnable onAccepted) {
    long number = submittedBundles.size();
    ByteString bundle =
        new ByteWriter()
            .writeUvarint(random.nextInt(1, 5))
            .writeUvarint(number)
            .writeRaw(new byte[random.nextInt(200)])
            .toByteString();
    submittedBundles.put(number, bundle);
    machine.call(
        orderer -> {
          if (orderer.submitBundle(1, bundle).getStatus() == SubmitResponse.Status.ACCEPTED) {
            unorderedBundles.put(number, new Acceptance(machine, machine.getCrashCount()));
            onAccepted.run();
          }
        });
  }

  /** Submits the update that replaces the machine's configuration, if there is one. */
  void submitUpdate(Machine machine) {
    machine.call(
        orderer -> {
          int number = (int) orderer.getConfiguration().getNumber();
          if (number < topology.updates().size()) {
            orderer.submitConfigurationUpdate(1, topology.updates().get(number), _ -> {});
          }
        });
  }

  /** Counts the bundles that a correct member accepted since its last start and has not ordered. */
  long countOwedBundles() {
    return unorderedBundles.values().stream()
        .filter(acceptance -> acceptance.crashCount() == acceptance.machine().getCrashCount())
        .map(Acceptance::machine)
        .filter(machine -> !machine.isByzantine() && topology.isFinalMember(machine.getOrdererId()))
        .count();
  }

  @Override
  public void onFinalBlock(int ordererId, long height, Block block) {
    finalHeight = Math.max(finalHeight, height);
    if (BlockHeader.decode(block.getSignedHeader().getHeader()).kind()
        != BlockHeader.Kind.BATCHES) {
      return;
    }
    for (ByteString payload : block.getPayloadsList()) {
      for (ByteString bundle : Batches.decode(payload)) {
        ByteReader reader = new ByteReader(bundle);
        reader.readInt();
        long number = reader.readUvarint();
        if (!bundle.equals(submittedBundles.get(number))) {
          throw new InvariantViolation("Validity", "block " + height + " holds an unknown bundle");
        }
        unorderedBundles.remove(number);
      }
    }
  }
}

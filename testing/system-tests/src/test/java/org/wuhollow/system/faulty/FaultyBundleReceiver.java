package org.wuhollow.system.faulty;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.orderer.rpc.BundleReceiver;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.store.BlockSource;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.SubmitResponse;

/** Drops clients' bundles, and fills the lane with bundles of its own making. */
final class FaultyBundleReceiver implements BundleReceiver {
  private static final long INJECTION_INTERVAL_MS = 20;
  private static final int FLOOD_BUNDLE_COUNT = 1_000;

  /** Invented organizations get their own queues and rate limits in this orderer's admission. */
  private static final int FIRST_INVENTED_ORGANIZATION_ID = 1_000_000;

  private final Faults faults;
  private final BundleReceiver delegate;
  private final BlockSource blocks;
  private final OrdererEnvironment environment;

  private FaultyBundleReceiver(
      Faults faults, BundleReceiver delegate, BlockSource blocks, OrdererEnvironment environment) {
    this.faults = faults;
    this.delegate = delegate;
    this.blocks = blocks;
    this.environment = environment;
  }

  static FaultyBundleReceiver start(
      Faults faults, BundleReceiver delegate, BlockSource blocks, OrdererEnvironment environment) {
    var receiver = new FaultyBundleReceiver(faults, delegate, blocks, environment);
    environment.scheduler().execute(receiver::injectBundles);
    return receiver;
  }

  @Override
  public SubmitResponse submitBundle(int organizationId, ByteString bundle) {
    if (faults.isActive(Behavior.CENSOR_ORGANIZATION)) {
      return SubmitResponse.newBuilder().setStatus(SubmitResponse.Status.ACCEPTED).build();
    }
    if (faults.isActive(Behavior.BAD_BUNDLES)) {
      // Ordered before the true bundle, it must not consume the transactions' IDs.
      var _ = delegate.submitBundle(organizationId, stripEndorsement(bundle));
    }
    return delegate.submitBundle(organizationId, bundle);
  }

  private void injectBundles() {
    var _ = environment.scheduler().schedule(INJECTION_INTERVAL_MS, this::injectBundles);
    List<ByteString> bundles = createBundles();
    for (int index = 0; index < bundles.size(); index++) {
      var _ =
          delegate.submitBundle(FIRST_INVENTED_ORGANIZATION_ID + index % 200, bundles.get(index));
    }
  }

  private List<ByteString> createBundles() {
    if (faults.isActive(Behavior.FLOOD_BYTES)) {
      return List.of(createRandomBundle(1, 1 << 20));
    }
    Block head = blocks.findCachedBlock(blocks.getHeight());
    if (!faults.isFaulty(environment.selfId())
        || head == null
        || BlockHeader.decode(head.getSignedHeader().getHeader()).kind()
            != BlockHeader.Kind.BATCHES) {
      return List.of();
    }
    ByteString ordered = Batches.decode(head.getPayloads(0)).getLast();
    if (faults.isActive(Behavior.FLOOD_LANE)) {
      return Collections.nCopies(FLOOD_BUNDLE_COUNT, ordered);
    }
    if (faults.isActive(Behavior.FLOOD_GARBAGE)) {
      return Stream.generate(() -> corruptSignature(ordered)).limit(FLOOD_BUNDLE_COUNT).toList();
    }
    return faults.isActive(Behavior.BAD_BUNDLES)
        ? List.of(ordered.substring(0, ordered.size() / 2), createRandomBundle(2, 300), ordered)
        : List.of();
  }

  /**
   * A bundle ends with a signature. Its scalar stays canonical, so a peer must verify it in full.
   */
  private static ByteString corruptSignature(ByteString bundle) {
    byte[] bytes = new byte[Long.BYTES];
    ThreadLocalRandom.current().nextBytes(bytes);
    int offset = bundle.size() - 2 * bytes.length;
    return offset < 1
        ? bundle
        : bundle
            .substring(0, offset)
            .concat(ByteString.copyFrom(bytes))
            .concat(bundle.substring(offset + bytes.length));
  }

  private static ByteString stripEndorsement(ByteString bytes) {
    Bundle bundle = Bundle.decode(bytes);
    return new Bundle(bundle.entries(), bundle.endorsements().stream().skip(1).toList()).encode();
  }

  private ByteString createRandomBundle(int transactionCount, int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    ThreadLocalRandom.current().nextBytes(bytes);
    bytes[0] = (byte) transactionCount; // An orderer reads nothing else.
    return ByteString.copyFrom(bytes);
  }
}

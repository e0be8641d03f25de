package org.wuhollow.system.faulty;

import org.jspecify.annotations.Nullable;
import org.wuhollow.orderer.store.BlockSource;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.SignedHeader;

/** Changes the blocks and heads that peers get. */
final class FaultyBlockSource implements BlockSource {
  private static final long FALSE_HEIGHT_OFFSET = 1_000_000;

  private final Faults faults;
  private final BlockSource delegate;
  private final BlockForger forger;

  FaultyBlockSource(Faults faults, BlockSource delegate, BlockForger forger) {
    this.faults = faults;
    this.delegate = delegate;
    this.forger = forger;
  }

  @Override
  public @Nullable SignedHeader getHeadHeader() {
    SignedHeader head = delegate.getHeadHeader();
    return head != null && faults.isActive(Behavior.FALSE_HEIGHTS)
        ? forger.forgeHeader(head, FALSE_HEIGHT_OFFSET)
        : head;
  }

  @Override
  public long getHeight() {
    return faults.isActive(Behavior.WITHHOLD_BLOCKS) ? 0 : delegate.getHeight();
  }

  @Override
  public Block findUpdateBlockAfter(long number) {
    return delegate.findUpdateBlockAfter(number);
  }

  @Override
  public long getFirstHeight() {
    return delegate.getFirstHeight();
  }

  @Override
  public @Nullable Block findCachedBlock(long height) {
    return forgeIfActive(delegate.findCachedBlock(height));
  }

  @Override
  public @Nullable Block readBlock(long height) {
    return forgeIfActive(delegate.readBlock(height));
  }

  private @Nullable Block forgeIfActive(@Nullable Block block) {
    return block != null && faults.isActive(Behavior.FORGE_BLOCKS)
        ? forger.forgeBlock(block)
        : block;
  }
}

package org.wuhollow.client.reader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BlockMemoryTest {
  private final AtomicLong timeNanos = new AtomicLong();
  private final BlockMemory memory = new BlockMemory(100, timeNanos::get);
  private final List<String> evictedNames = new ArrayList<>();

  @Test
  void slowConsumerLosesItsBlockToANewOne() {
    receiveBytes("slow", 60).completeBlock();
    receiveBytes("also slow", 30).completeBlock();
    timeNanos.addAndGet(BlockMemory.MIN_RETENTION.toNanos());
    receiveBytes("new", 70);
    assertThat(evictedNames).containsExactly("slow");
  }

  @Test
  void earlierArrivalsCompleteAndAreUsed() {
    BlockMemory.Lease first = receiveBytes("first", 30);
    receiveBytes("second", 30).completeBlock();
    BlockMemory.Lease third = receiveBytes("third", 30);
    first.addBytes(40);
    third.addBytes(1_000);
    assertThat(evictedNames).containsExactly("third");
  }

  @Test
  void blockAboveTheLimitFitsAloneAndIsReleased() {
    receiveBytes("large", 500).releaseBlock();
    receiveBytes("first", 50);
    receiveBytes("second", 50);
    assertThat(evictedNames).isEmpty();
  }

  private BlockMemory.Lease receiveBytes(String name, int byteCount) {
    BlockMemory.Lease lease = memory.openLease(() -> evictedNames.add(name));
    lease.addBytes(byteCount);
    return lease;
  }
}

package org.wuhollow.testsupport;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;

/** Mutates stored payloads and gives them correct checksums, so that they reach their decoders. */
public final class PayloadMutator {
  private final RandomGenerator random;
  private final ByteMutator mutator;

  public PayloadMutator(RandomGenerator random) {
    this.random = random;
    this.mutator = new ByteMutator(random);
  }

  public void mutateAtomicFile(FileSystem fileSystem, Path path) {
    var file = new AtomicFile(fileSystem, path);
    file.write(mutatePayload(file.read().orElseThrow()));
  }

  /** Mutates a random record of a segmented log. A start reads the last one, so it is preferred. */
  public void mutateLogRecord(FileSystem fileSystem, Path directory) {
    try (var log = SegmentedLog.open(fileSystem, directory, LogOptions.startingAt(1))) {
      long index =
          random.nextInt(3) == 0
              ? log.getNextIndex() - 1
              : random.nextLong(log.getFirstIndex(), log.getNextIndex());
      List<byte[]> payloads =
          LongStream.range(index, log.getNextIndex()).mapToObj(log::read).toList();
      log.truncateSuffix(index);
      log.append(mutatePayload(payloads.getFirst()));
      payloads.stream().skip(1).forEach(log::append);
      log.sync();
    }
  }

  private byte[] mutatePayload(byte[] payload) {
    return mutator.mutateBytes(ByteString.copyFrom(payload)).toByteArray();
  }
}

package org.wuhollow.peer.reference;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.run.HeightSpan;
import org.wuhollow.peer.run.IndexKind;
import org.wuhollow.peer.run.IndexOwner;
import org.wuhollow.peer.run.RunDirectory;
import org.wuhollow.peer.run.RunKey;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.FileSystem;

/**
 * Gives a benchmark's peer the index of an old ledger: a run for height 0. It holds the references
 * {@code preloaded-0} to {@code preloaded-999}, and otherwise random keys.
 */
public final class ReferencePreloader {
  private static final int NAMED_COUNT = 1_000;

  private ReferencePreloader() {}

  public static void writeReferences(
      FileSystem fileSystem, Path dataDirectory, Hash networkId, int organizationId, long count)
      throws IOException, InterruptedException {
    var owner = new IndexOwner(IndexKind.REFERENCES, networkId, organizationId);
    var random = new SplittableRandom(organizationId);
    // One key in each of count equal intervals gives sorted keys without a sort.
    long interval = Long.divideUnsigned(-1, Math.max(2, count));
    long namedCount = Math.min(count, NAMED_COUNT);
    Iterator<RunKey> namedKeys =
        LongStream.range(0, namedCount)
            .mapToObj(i -> Holder.computeKey(ByteString.copyFromUtf8("preloaded-" + i)))
            .sorted()
            .iterator();
    Iterator<RunKey> randomKeys =
        LongStream.range(namedCount, count)
            .mapToObj(i -> new RunKey(i * interval + random.nextLong(interval), random.nextLong()))
            .iterator();
    Iterator<Holder> holders =
        Iterators.transform(
            Iterators.mergeSorted(
                List.of(namedKeys, randomKeys), Comparator.<RunKey>naturalOrder()),
            key ->
                new Holder(
                    key,
                    Versions.INITIAL,
                    ValidityFlag.VALID,
                    random.nextLong(),
                    new Hash(key.high(), key.low(), key.high(), key.low())));
    try (var runs =
        new RunDirectory<>(
            fileSystem,
            dataDirectory.resolve(owner.kind().getDirectoryName()),
            owner,
            Holder::read)) {
      runs.addSortedEntries(new HeightSpan(0, 0), holders, count);
    }
  }
}

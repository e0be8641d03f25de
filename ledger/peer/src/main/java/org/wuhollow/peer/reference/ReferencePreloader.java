package org.wuhollow.peer.reference;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.FileSystem;

/** Gives a benchmark's peer the index of an old ledger: a run for height 0 with random keys. */
public final class ReferencePreloader {
  private ReferencePreloader() {}

  public static void writeReferences(
      FileSystem fileSystem, Path dataDirectory, Hash networkId, int organizationId, long count)
      throws IOException, InterruptedException {
    var owner = new RunHeader.Owner(networkId, organizationId);
    var random = new SplittableRandom(organizationId);
    // One key in each of count equal intervals gives sorted keys without a sort.
    long interval = Long.divideUnsigned(-1, Math.max(2, count));
    Iterator<Holder> holders =
        LongStream.range(0, count)
            .mapToObj(
                i ->
                    new Holder(
                        new ReferenceKey(
                            i * interval + random.nextLong(interval), random.nextLong()),
                        Versions.INITIAL,
                        ValidityFlag.VALID,
                        random.nextLong(),
                        new Hash(
                            random.nextLong(),
                            random.nextLong(),
                            random.nextLong(),
                            random.nextLong())))
            .iterator();
    try (var runs =
        new RunDirectory(
            fileSystem, dataDirectory.resolve(OrganizationReferences.DIRECTORY_NAME), owner)) {
      runs.addRun(
          new HeightSpan(0, 0),
          file -> new RunWriter(file, RunWriter.Pacer.NONE).writeRun(owner, holders, count));
    }
  }
}

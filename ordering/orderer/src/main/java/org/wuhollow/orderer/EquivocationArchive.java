package org.wuhollow.orderer;

import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.consensus.ConsensusStatus.EquivocationProof;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;

/**
 * Keeps the first proof against each orderer, because the plugin's files end with their epoch. One
 * thread adds proofs; any thread reads them.
 */
public final class EquivocationArchive {
  static final String FILE_NAME = "equivocations";

  private static final Logger LOG = LoggerFactory.getLogger(EquivocationArchive.class);

  /** The proof's signatures cover {@code epoch}. */
  public record Entry(long epoch, EquivocationProof proof) {
    static Entry decode(ByteReader reader) {
      return new Entry(
          reader.readUvarint(),
          new EquivocationProof(
              reader.readInt(), reader.readUvarint(), reader.readBytes(), reader.readBytes()));
    }

    void encode(ByteWriter writer) {
      writer
          .writeUvarint(epoch)
          .writeUvarint(proof.ordererId())
          .writeUvarint(proof.view())
          .writeBytes(proof.firstMessage())
          .writeBytes(proof.secondMessage());
    }
  }

  private final AtomicFile file;
  private volatile List<Entry> entries = List.of();

  EquivocationArchive(OrdererEnvironment environment) {
    file = new AtomicFile(environment.fileSystem(), environment.dataDirectory().resolve(FILE_NAME));
    try {
      entries = file.read(bytes -> new ByteReader(bytes).readList(Entry::decode)).orElse(List.of());
    } catch (DamagedFileException e) {
      LOG.warn("Proofs of earlier epochs remain only at the other orderers: {}", e.getMessage());
    }
  }

  List<Entry> getEntries() {
    return entries;
  }

  void addProofs(long epoch, ConsensusStatus status) {
    for (EquivocationProof proof : status.equivocationProofs()) {
      if (entries.stream().noneMatch(entry -> entry.proof().ordererId() == proof.ordererId())) {
        List<Entry> extended =
            Stream.concat(entries.stream(), Stream.of(new Entry(epoch, proof))).toList();
        file.write(new ByteWriter().writeList(extended, Entry::encode).toByteArray());
        entries = extended;
      }
    }
  }
}

package org.wuhollow.peer.history;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.StateChunk;
import org.wuhollow.storage.StateFileReader;
import org.wuhollow.storage.StateRecord;

/** The rows of one contract from which a store starts. */
sealed interface BaseState extends AutoCloseable {
  long getHeight();

  /** Returns the next rows in key order, which can be none, or nothing after the last. */
  Optional<List<StateRecord>> readRecords();

  String describeProgress();

  @Override
  void close();

  /** The state before a contract has any row. */
  record Empty(long height) implements BaseState {
    @Override
    public long getHeight() {
      return height;
    }

    @Override
    public Optional<List<StateRecord>> readRecords() {
      return Optional.empty();
    }

    @Override
    public String describeProgress() {
      return "starting";
    }

    @Override
    public void close() {}
  }

  /** The initial state file, which fails at its end unless it has the hash in the genesis. */
  final class Initial implements BaseState {
    private final Path file;
    private final ByteString expectedHash;
    private final int contractId;
    private final StateFileReader reader;
    private final List<Hash> chunkHashes = new ArrayList<>();
    private boolean hasPassedContract;

    Initial(Path file, ByteString expectedHash, int contractId) {
      this.file = file;
      this.expectedHash = expectedHash;
      this.contractId = contractId;
      reader = StateFileReader.open(LocalFileSystem.INSTANCE, file);
    }

    @Override
    public long getHeight() {
      return 0;
    }

    @Override
    public Optional<List<StateRecord>> readRecords() {
      if (chunkHashes.size() == reader.getChunkCount()) {
        if (!StateChunk.computeFileHash(chunkHashes).toByteString().equals(expectedHash)) {
          throw new DamagedFileException(file, "its hash is not the one in the genesis");
        }
        return Optional.empty();
      }
      ByteString chunk = reader.readChunk(chunkHashes.size());
      chunkHashes.add(StateChunk.computeHash(chunk));
      if (hasPassedContract) {
        return Optional.of(List.of());
      }
      try {
        List<StateRecord> records = StateChunk.decodeRecords(chunk);
        hasPassedContract = StateKeys.getContractId(records.getLast().key()) > contractId;
        return Optional.of(
            records.stream()
                .filter(record -> StateKeys.getContractId(record.key()) == contractId)
                .toList());
      } catch (MalformedDataException e) {
        throw new DamagedFileException(
            file, "chunk " + (chunkHashes.size() - 1) + ": " + e.getMessage());
      }
    }

    @Override
    public String describeProgress() {
      return "reading the initial state: "
          + 100L * chunkHashes.size() / Math.max(1, reader.getChunkCount())
          + "%";
    }

    @Override
    public void close() {
      reader.close();
    }
  }

  /** The ledger's state at its head, which stays pinned until the import ends. */
  final class Current implements BaseState {
    private static final int MAX_STEP_BYTES = 1 << 20;

    private final LedgerSnapshot snapshot;
    private final ByteString endKey;
    private ByteString nextKey;
    private long rowCount;

    Current(LedgerSnapshot snapshot, int contractId) {
      this.snapshot = snapshot;
      nextKey = StateKeys.create(contractId, "");
      endKey = StateKeys.createUpperBound(contractId);
    }

    @Override
    public long getHeight() {
      return snapshot.getHeight();
    }

    @Override
    public Optional<List<StateRecord>> readRecords() {
      List<StateRecord> records = new ArrayList<>();
      long sizeBytes = 0;
      List<StateRow> rows;
      do {
        rows = snapshot.scan(nextKey, endKey, StateSnapshot.PAGE_ROWS);
        for (StateRow row : rows) {
          records.add(
              new StateRecord(
                  row.stateKey(),
                  row.entry().version(),
                  row.entry().storedGuards(),
                  row.entry().value()));
          sizeBytes += row.stateKey().size() + row.entry().value().size();
          nextKey = StateKeys.createSuccessor(row.stateKey());
        }
      } while (!rows.isEmpty() && sizeBytes < MAX_STEP_BYTES);
      rowCount += records.size();
      return records.isEmpty() ? Optional.empty() : Optional.of(records);
    }

    @Override
    public String describeProgress() {
      return "reading the state at height " + snapshot.getHeight() + ": " + rowCount + " keys";
    }

    @Override
    public void close() {
      snapshot.close();
    }
  }
}

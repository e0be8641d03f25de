package org.wuhollow.audit;

import static org.wuhollow.audit.format.BadDataException.require;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.wuhollow.audit.check.Finding;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.Header;
import org.wuhollow.audit.log.BlockLog;
import org.wuhollow.audit.log.PeerLedger;
import org.wuhollow.audit.validate.BlockVerdict;
import org.wuhollow.protocol.FlagSubject;
import org.wuhollow.protocol.StoredBlock;

/** One host's nodes, reduced to a short digest per block, so that another host can compare them. */
record LedgerSummary(
    int formatVersion,
    String networkId,
    List<Peer> peers,
    List<OrdererChain> orderers,
    List<State> states,
    List<ReferenceSpan> references) {
  private static final int FORMAT_VERSION = 2;
  static final int DIGEST_BYTES = 16;
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

  record Peer(String name, List<Run> runs, List<Failure> failures) {}

  /** The digest of a peer's state store or a backup's snapshot. */
  record State(String peer, long height, String digest) {}

  /** A damaged or missing block, or at height 0 another damaged file. */
  record Failure(long height, String message) {}

  private record SummarizedBlock(Header header, ByteString digest) {}

  /** The concatenated digests of consecutive blocks. */
  @SuppressWarnings("ArrayRecordComponent")
  record Run(long firstHeight, byte[] digests) {
    Run {
      require(
          firstHeight >= 1 && digests.length % DIGEST_BYTES == 0,
          "first_height or digests is out of range");
    }

    long computeEndHeight() {
      return firstHeight + digests.length / DIGEST_BYTES;
    }

    ByteString getDigest(long height) {
      return ByteString.copyFrom(
          digests, Math.toIntExact((height - firstHeight) * DIGEST_BYTES), DIGEST_BYTES);
    }
  }

  /** {@code fileFailures} are those of the peers' files other than their blocks. */
  static LedgerSummary create(
      ByteString networkId,
      List<PeerLedger> peers,
      List<OrdererChain> orderers,
      List<State> states,
      List<ReferenceSpan> references,
      List<Finding> fileFailures,
      Executor executor) {
    return new LedgerSummary(
        FORMAT_VERSION,
        formatHash(networkId),
        peers.parallelStream().map(peer -> summarizePeer(peer, fileFailures, executor)).toList(),
        orderers,
        states,
        references);
  }

  static List<State> summarizeStates(StoredStates storedStates, Findings findings) {
    List<State> states = new ArrayList<>();
    for (StoredStates.Entry entry : storedStates.getEntries()) {
      entry.runCheck(
          findings,
          state ->
              states.add(
                  new State(
                      entry.peerName(), state.getHeight(), formatHash(state.computeDigest()))));
    }
    return states;
  }

  static LedgerSummary read(Path file, ByteString expectedNetworkId) throws IOException {
    LedgerSummary summary;
    try {
      JsonNode json = MAPPER.readValue(file.toFile(), JsonNode.class);
      if (json instanceof ObjectNode fields) {
        // Earlier releases omit these.
        List.of("orderers", "states", "references")
            .forEach(name -> fields.putIfAbsent(name, fields.arrayNode()));
      }
      summary = MAPPER.treeToValue(json, LedgerSummary.class);
    } catch (JacksonException e) {
      throw new IOException(file + " is not an audit summary: " + e.getOriginalMessage(), e);
    }
    if (summary == null
        || summary.formatVersion < 1
        || summary.formatVersion > FORMAT_VERSION
        || !summary.networkId.equals(formatHash(expectedNetworkId))) {
      throw new IOException(
          file
              + " is not a summary of format version 1 or 2 for network "
              + formatHash(expectedNetworkId));
    }
    return summary;
  }

  /** Replaces {@code file} atomically, so that no reader or overlapping writer sees a part. */
  void write(Path file) throws IOException {
    if (Files.exists(file) && !Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
      // A rename would replace the link, device or pipe itself.
      MAPPER.writeValue(file.toFile(), this);
      return;
    }
    Path temporaryFile = Path.of(file + "." + UUID.randomUUID() + ".tmp");
    try {
      MAPPER.writeValue(temporaryFile.toFile(), this);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** Releases up to 0.3.0 hashed a state in key order, instead of summing its rows. */
  boolean hasSequentialDigests() {
    return formatVersion == 1;
  }

  static String formatHash(ByteString hash) {
    return HexFormat.of().formatHex(hash.toByteArray());
  }

  static ByteString computeDigest(BlockVerdict verdict) {
    Digest digest = new Digest(Digest.AUDIT_SUMMARY);
    digest.addRaw(verdict.blockHash());
    digest.addBytes(verdict.commitHash().toByteArray());
    digest.addBytes(verdict.flags().toByteArray());
    for (FlagSubject subject : verdict.flagSubjects()) {
      digest.addUvarint(subject.getTransactionIndex());
      digest.addUvarint(subject.getSubject());
    }
    return digest.finish().substring(0, DIGEST_BYTES);
  }

  static ByteString summarizeBlock(StoredBlock stored) {
    return decodeBlock(stored).digest();
  }

  private static SummarizedBlock decodeBlock(StoredBlock stored) {
    Header header = Header.decode(stored.getBlock());
    return new SummarizedBlock(
        header,
        computeDigest(
            new BlockVerdict(
                header.blockHash(),
                stored.getFlags(),
                stored.getFlagSubjectsList(),
                stored.getCommitHash())));
  }

  private static Peer summarizePeer(
      PeerLedger peer, List<Finding> fileFailures, Executor executor) {
    List<Run> runs = new ArrayList<>();
    List<Failure> failures = new ArrayList<>();
    Header previous = null;
    for (BlockLog log : peer.logs()) {
      long height = log.getFirstHeight();
      ByteArrayOutputStream digests = new ByteArrayOutputStream();
      try (ParallelBlockReader<SummarizedBlock> reader =
          new ParallelBlockReader<>(
              log,
              log.getFirstHeight(),
              log.lastHeight(),
              (_, stored) -> decodeBlock(stored),
              executor)) {
        for (var block = reader.takeResult(); block != null; block = reader.takeResult()) {
          block.header().requirePosition(height, previous);
          block.digest().writeTo(digests);
          previous = block.header();
          height++;
        }
      } catch (BadDataException | IOException e) {
        failures.add(new Failure(height, String.valueOf(e.getMessage())));
      }
      runs.add(new Run(log.getFirstHeight(), digests.toByteArray()));
    }
    for (Finding failure : fileFailures) {
      if (peer.name().equals(failure.peer())) {
        failures.add(
            new Failure(Objects.requireNonNullElse(failure.height(), 0L), failure.message()));
      }
    }
    return new Peer(peer.name(), runs, failures);
  }
}

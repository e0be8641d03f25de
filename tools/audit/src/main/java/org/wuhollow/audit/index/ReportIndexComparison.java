package org.wuhollow.audit.index;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.check.AuditObserver;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.Header;
import org.wuhollow.audit.log.PeerLedger;
import org.wuhollow.audit.model.ContractModel;
import org.wuhollow.audit.model.IndexModel;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.audit.validate.AppliedChange;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.Configuration;

/**
 * Finds the report indexes that the peers would use, and passes the replay to their comparisons. A
 * peer discards an index with a missing or damaged file, or of another network.
 */
public final class ReportIndexComparison implements AuditObserver, Closeable {
  private static final Pattern INDEX_NAME =
      Pattern.compile("([0-9]{1,3})-(terms|totals|invariants|unchanged-heights)");

  private record Location(String peer, Path path, int contractId, String kind) {}

  private record Generation(Location location, long lastHeight, GenerationComparison comparison) {}

  private record Monitor(Location location, UnchangedHeights heights) {}

  private final String contractName;
  private final IndexModel model;
  private final ByteString networkId;
  private final Findings findings;
  private final long maxHeapBytes;
  private final List<Generation> generations = new ArrayList<>();
  private final List<Monitor> monitors = new ArrayList<>();
  private final Map<Integer, InvariantSums> blockChangesByContractId = new HashMap<>();
  private Configuration configuration = Configuration.getDefaultInstance();
  private StateView state = ReplayState.createEmpty();
  private long height;

  public ReportIndexComparison(
      ContractModel contractModel, ByteString networkId, Findings findings, long maxHeapBytes) {
    contractName = contractModel.getContractName();
    model = contractModel.getIndexModel();
    this.networkId = networkId;
    this.findings = findings;
    this.maxHeapBytes = maxHeapBytes;
  }

  /** Call this once the replay has started, and before its first block. */
  public void addIndexes(PeerLedger peer) throws IOException {
    for (Path path : listChildren(peer.directory().resolve("data/report-index"))) {
      Matcher name = INDEX_NAME.matcher(path.getFileName().toString());
      if (name.matches()) {
        boolean isMonitor = name.group(2).equals("unchanged-heights");
        for (Path index : isMonitor ? List.of(path) : listChildren(path)) {
          addIndex(
              new Location(peer.name(), index, Integer.parseInt(name.group(1)), name.group(2)),
              isMonitor);
        }
      }
    }
  }

  @Override
  public void onStart(StateView state, Findings unused) {
    this.state = state;
  }

  @Override
  public void onConfiguration(Configuration configuration) {
    this.configuration = configuration;
    generations.forEach(generation -> generation.comparison.onConfiguration(configuration));
  }

  @Override
  public void onBlockStart(Header header) {
    blockChangesByContractId.values().forEach(InvariantSums::clear);
    generations.forEach(generation -> generation.comparison.onBlockStart(header));
  }

  @Override
  public void onTransaction(ValidatedTransaction validated) {
    for (AppliedChange change : validated.changes()) {
      InvariantSums blockChanges = blockChangesByContractId.get(change.contractId());
      if (blockChanges != null) {
        blockChanges.addChange(change);
      }
    }
    generations.forEach(generation -> generation.comparison.onTransaction(validated));
  }

  @Override
  public void onBlockEnd(long height) {
    this.height = height;
    generations.forEach(generation -> generation.comparison.onBlockEnd(height));
    for (Monitor monitor : monitors) {
      Location location = monitor.location;
      if (!getBlockChanges(location).isZero()
          && monitor.heights.contains(height)
          && isModeled(location)) {
        findings.addFailure(
            location.peer,
            height,
            location.path + " lists this block, but it changed an invariant");
      }
    }
  }

  @Override
  public void onFinish(long height) {
    for (Generation generation : generations) {
      Location location = generation.location;
      try {
        if (generation.lastHeight > height) {
          reportUncompared(location, "it includes blocks above " + height);
        } else if (!isModeled(location)) {
          reportUncompared(
              location,
              "the audit implements only the indexes of the " + contractName + " contract");
        } else if (!generation.comparison.matchesReplay()) {
          findings.addFailure(
              location.peer,
              generation.lastHeight,
              "the entries of "
                  + location.path
                  + " differ from the re-validated blocks up to here; delete it while the peer is stopped");
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (Generation generation : generations) {
      generation.comparison.close();
    }
  }

  private void addIndex(Location location, boolean isMonitor) throws IOException {
    byte[] content = findIntactFile(isMonitor ? location.path : location.path.resolve("manifest"));
    if (content == null) {
      return;
    }
    try {
      var fields = new Decoder(content, Long.BYTES);
      if (!ByteString.copyFrom(fields.readRaw(Digest.BYTES)).equals(networkId)) {
        return;
      }
      int version = fields.readInt();
      if (version != model.getIndexerVersion()) {
        reportUncompared(location, "the audit does not implement its indexer version " + version);
      } else if (isMonitor) {
        var _ = getBlockChanges(location);
        monitors.add(new Monitor(location, new UnchangedHeights(fields)));
      } else {
        addGeneration(location, IndexManifest.decode(fields));
      }
    } catch (BadDataException e) {
      findings.addFailure(location.peer, null, location.path + " is malformed: " + e.getMessage());
    }
  }

  private void addGeneration(Location location, IndexManifest manifest) throws IOException {
    long baseHeight = manifest.minHeight() - (location.kind.equals("totals") ? 1 : 0);
    require(baseHeight >= 0, "min_height is 0");
    if (baseHeight < height && !location.kind.equals("terms")) {
      if (manifest.runCount() > 0 || manifest.height() >= manifest.minHeight()) {
        reportUncompared(location, "it begins below the checkpoint");
      }
      return;
    }
    GenerationComparison comparison =
        switch (location.kind) {
          case "terms" ->
              new TermComparison(model, location.contractId, manifest, state, maxHeapBytes);
          case "totals" -> new TotalsComparison(model, location.contractId, manifest);
          default ->
              new InvariantComparison(
                  model,
                  location.contractId,
                  manifest,
                  state,
                  getBlockChanges(location),
                  new SumDifference());
        };
    boolean isComplete = false;
    try {
      isComplete = readRuns(location.path, manifest, comparison);
    } finally {
      if (!isComplete) {
        comparison.close();
      }
    }
    if (isComplete) {
      generations.add(
          new Generation(location, Math.max(manifest.height(), baseHeight), comparison));
      comparison.onConfiguration(configuration);
      comparison.onBlockEnd(height);
    }
  }

  /** Returns false if the peer discards the generation, or has just done so. */
  private static boolean readRuns(
      Path directory, IndexManifest manifest, GenerationComparison comparison) {
    for (int index = 0; index < manifest.runCount(); index++) {
      byte[] run = findIntactFile(directory.resolve(String.format(Locale.ROOT, "%08d.run", index)));
      if (run == null) {
        return false;
      }
      IndexFiles.visitPostings(run, comparison::addStoredPosting);
    }
    return true;
  }

  /** The check of the checksums reports a damaged or unreadable file. */
  private static byte @Nullable [] findIntactFile(Path file) {
    try {
      return IndexFiles.readVerifiedFile(file);
    } catch (BadDataException | IOException _) {
      return null;
    }
  }

  private static List<Path> listChildren(Path directory) {
    String[] names = directory.toFile().list();
    return names == null ? List.of() : Stream.of(names).sorted().map(directory::resolve).toList();
  }

  private InvariantSums getBlockChanges(Location location) {
    return blockChangesByContractId.computeIfAbsent(
        location.contractId, _ -> new InvariantSums(model));
  }

  private boolean isModeled(Location location) {
    return configuration.getContractsList().stream()
        .anyMatch(
            contract ->
                contract.getId() == location.contractId && contract.getName().equals(contractName));
  }

  private void reportUncompared(Location location, String reason) {
    findings.addWarning(
        location.peer,
        "only the checksums of " + location.path + " were verified, since " + reason);
  }
}

package org.wuhollow.orderer.catchup;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.store.BlockSource;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.replication.UpdateAnnouncement;

/**
 * Verifies the configuration updates that peers announce. The {@link PeerHeadSurvey} cannot ask a
 * peer that was added or moved after this disk's backup, and that peer can hold the only copy of
 * later blocks.
 */
public final class AnnouncementVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(AnnouncementVerifier.class);

  /** Bounds the verification that all non-members together can cause. */
  private static final long HEADER_INTERVAL_MS = 50;

  private final OrdererEnvironment environment;
  private final BlockSource store;
  private final PeerHeadSurvey survey;
  private final Map<Integer, Long> penaltyEndTimesMs = new HashMap<>();
  private long nextHeaderTimeMs = Long.MIN_VALUE;

  public AnnouncementVerifier(
      OrdererEnvironment environment, BlockSource store, PeerHeadSurvey survey) {
    this.environment = environment;
    this.store = store;
    this.survey = survey;
  }

  /**
   * Returns the configuration that {@code announcement} proves, or else {@code known}. Its header
   * then counts like a peer's head.
   *
   * @param needsUpdateHeader whether only the header of the next update's own block is a proof. The
   *     orderers that an approved update names can sign later headers although it was never ordered
   */
  public NetworkConfiguration applyAnnouncement(
      int organizationId,
      UpdateAnnouncement announcement,
      NetworkConfiguration known,
      boolean needsUpdateHeader) {
    long nowMs = environment.scheduler().getMonotonicTimeMs();
    if (announcement.getUpdatesCount() == 0
        || announcement.getBaseConfigurationNumber() != known.getNumber()
        || nowMs < penaltyEndTimesMs.getOrDefault(organizationId, Long.MIN_VALUE)) {
      return known;
    }
    try {
      BlockHeader header = BlockHeader.decode(announcement.getHeader().getHeader());
      // The store has another block at that height, so the update is of a discarded chain.
      if (header.height() <= store.getHeight()
          || survey.isDiscarded(header, known)
          || (needsUpdateHeader && header.configurationNumber() != known.getNumber())) {
        return known;
      }
      NetworkConfiguration signing = verifyUpdates(announcement, header, known);
      if (survey.isDiscarded(header, signing)) {
        return known;
      }
      NetworkConfiguration announced =
          header.kind() == BlockHeader.Kind.CONFIGURATION
              ? signing.applyUpdate(announcement.getUpdatesList().getLast())
              : signing;
      survey.raiseHighestHead(announcement.getHeader(), header.configurationNumber());
      return announced;
    } catch (MalformedDataException | ConfigurationException | UnsupportedVersionException e) {
      LOG.warn(
          "Cannot verify the updates that organization {} announces: {}",
          organizationId,
          e.getMessage());
      penaltyEndTimesMs.put(organizationId, nowMs + PeerHeadSurvey.PENALTY_MS);
      return known;
    }
  }

  /** Counts each of {@code headers} like a peer's head, if orderers of {@code known} signed it. */
  public void applyHeaders(List<SignedHeader> headers, NetworkConfiguration known) {
    long nowMs = environment.scheduler().getMonotonicTimeMs();
    if (nowMs < nextHeaderTimeMs) {
      return;
    }
    long previousHeight = Math.max(store.getHeight(), survey.getHighestHead().height());
    try {
      List<SignedHeader> higherHeaders =
          headers.stream()
              .filter(header -> BlockHeader.decode(header.getHeader()).height() > previousHeight)
              .toList();
      if (!higherHeaders.isEmpty()) {
        nextHeaderTimeMs = nowMs + HEADER_INTERVAL_MS;
        survey.acceptLaterHeaders(higherHeaders, known);
      }
    } catch (MalformedDataException | UnsupportedVersionException e) {
      LOG.debug("Ignoring the headers of a non-member", e);
    }
    if (survey.getHighestHead().height() > previousHeight) {
      LOG.warn(
          "A peer that cannot connect has the final block {}. If its organization joined after"
              + " configuration {}, copy a current updates.bin to this orderer and restart it",
          survey.getHighestHead().height(),
          known.getNumber());
    }
  }

  /** Returns the configuration whose orderers have signed {@code header}. */
  private NetworkConfiguration verifyUpdates(
      UpdateAnnouncement announcement, BlockHeader header, NetworkConfiguration known) {
    List<ByteString> updates = announcement.getUpdatesList();
    boolean isUpdateBlock = header.kind() == BlockHeader.Kind.CONFIGURATION;
    int earlierUpdateCount = updates.size() - (isUpdateBlock ? 1 : 0);
    if (header.configurationNumber() != known.getNumber() + earlierUpdateCount
        || (isUpdateBlock
            && !header
                .payloadDigests()
                .contains(BlockHeader.computePayloadDigest(updates.getLast())))) {
      throw new MalformedDataException(
          "block " + header.height() + " does not follow from the " + updates.size() + " updates");
    }
    NetworkConfiguration configuration = known;
    for (ByteString update : updates.subList(0, earlierUpdateCount)) {
      configuration = configuration.applyUpdate(update);
    }
    environment.signer().verifyFinalHeader(configuration, announcement.getHeader());
    return configuration;
  }
}

package org.wuhollow.client.internal.routing;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.protocol.ConfigurationRequest;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.SignedHeader;

/**
 * Follows the configuration from the genesis. Each update is verified against the one before, so
 * any organization can supply it: that is how a client finds its own peers if they have all moved.
 * Approvals do not prove that an update was ordered, so another organization's peer must add the
 * final header of its block.
 */
public final class ConfigurationFollower implements Peer.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(ConfigurationFollower.class);
  private static final long BACKGROUND_INTERVAL_MS = 2_000;
  private static final long WARNING_INTERVAL_MS = 60_000;

  private final EventLoop loop;
  private final Topology topology;
  private long backgroundTimeMs;
  private int fallbackIndex;
  // The organizations whose peers a fetch has tried since the last message from any peer.
  private final Set<Integer> silentOrganizationIds = new HashSet<>();
  private long fileCheckTimeMs;
  private long warningTimeMs;

  public ConfigurationFollower(Topology topology) {
    this.loop = topology.getLoop();
    this.topology = topology;
  }

  /** Fetches updates, with retries while {@code isNeeded}, and then runs {@code callback}. */
  public void refresh(BooleanSupplier isNeeded, Runnable callback) {
    refresh(isNeeded, callback, unused -> {});
  }

  /** {@code onUnsupported} is told of an ordered update that needs a later release. */
  public void refresh(
      BooleanSupplier isNeeded,
      Runnable callback,
      Consumer<UnsupportedVersionException> onUnsupported) {
    new Fetch(isNeeded, callback, onUnsupported).start();
  }

  /** Returns what a user can do if no peer answers. */
  public String describeSilence() {
    return "no peer of configuration "
        + getNumber()
        + " has answered; if all were replaced or moved, copy a current updates.bin from any member into the client's directory";
  }

  /** Starts a refresh unless one started recently. */
  public void refreshInBackground() {
    if (loop.getTimeMs() >= backgroundTimeMs) {
      long endTimeMs = loop.getTimeMs() + BACKGROUND_INTERVAL_MS;
      backgroundTimeMs = endTimeMs;
      Fetch fetch = new Fetch(() -> loop.getTimeMs() < endTimeMs, () -> {}, unused -> {});
      // A try at an own peer that is silent would outlast the interval.
      fetch.hasFailed = true;
      fetch.start();
    }
  }

  @Override
  public void onMessage(Peer peer, SessionResponse response) {
    silentOrganizationIds.clear();
    if (response.getConfigurationNumber() > getNumber()) {
      refreshInBackground();
    }
  }

  private long getNumber() {
    return topology.getConfiguration().getNumber();
  }

  private void recordSilence(int organizationId) {
    silentOrganizationIds.add(organizationId);
    long nowMs = loop.getTimeMs();
    if (silentOrganizationIds.size() < topology.getConfiguration().getOrganizations().size()
        || nowMs < fileCheckTimeMs) {
      return;
    }
    fileCheckTimeMs = nowMs + BACKGROUND_INTERVAL_MS;
    if (!topology.tryLoadStoredConfiguration() && nowMs >= warningTimeMs) {
      warningTimeMs = nowMs + WARNING_INTERVAL_MS;
      LOG.warn("Cannot find the network: {}", describeSilence());
    }
  }

  private final class Fetch extends RetryingCall {
    private final BooleanSupplier isNeeded;
    private final Runnable callback;
    private final Consumer<UnsupportedVersionException> onUnsupported;
    private long knownNumber;
    private int organizationId;
    private boolean hasFailed;

    Fetch(
        BooleanSupplier isNeeded,
        Runnable callback,
        Consumer<UnsupportedVersionException> onUnsupported) {
      super(loop);
      this.isNeeded = isNeeded;
      this.callback = callback;
      this.onUnsupported = onUnsupported;
    }

    @Override
    protected @Nullable SessionRequest createRequest() {
      if (!isNeeded.getAsBoolean()) {
        return null;
      }
      knownNumber = getNumber();
      return topology
          .createRequest()
          .setConfiguration(ConfigurationRequest.newBuilder().setKnownNumber(knownNumber))
          .build();
    }

    @Override
    protected PeerCall.Route createRoute() {
      if (!hasFailed || topology.getOwnGroup().checkAvailability()) {
        organizationId = topology.getOrganizationId();
        return topology.createReadRoute(0);
      }
      List<Organization> organizations = topology.getConfiguration().getOrganizations();
      organizationId =
          organizations.get(Math.floorMod(fallbackIndex++, organizations.size())).getId();
      return new PeerCall.Route(topology.getGroup(organizationId), new LatencyEstimator(), 0);
    }

    @Override
    protected void onRetry(Failure failure) {
      hasFailed = true;
      recordSilence(organizationId);
    }

    @Override
    public boolean isValid(Peer peer, SessionResponse response) {
      List<ByteString> updates = response.getConfiguration().getUpdatesList();
      boolean isTrusted = peer.getDefinition().getOrganizationId() == topology.getOrganizationId();
      List<SignedHeader> headers = response.getConfiguration().getHeadersList();
      int usableCount = isTrusted ? updates.size() : Math.min(updates.size(), headers.size());
      try {
        // A concurrent fetch can have applied some of them.
        for (int index = (int) (getNumber() - knownNumber); index < usableCount; index++) {
          if (!isTrusted) {
            BlockVerifier.verifyOrderedUpdate(
                topology.getConfiguration(), updates.get(index), headers.get(index));
          }
          topology.updateConfiguration(topology.getConfiguration().applyUpdate(updates.get(index)));
        }
      } catch (ConfigurationException | MalformedDataException | UnsupportedVersionException e) {
        LOG.warn(
            "Refused configuration {} from peer {}: {}",
            getNumber() + 1,
            peer.getDefinition().getName(),
            e.getMessage());
        if (e instanceof UnsupportedVersionException unsupported) {
          onUnsupported.accept(unsupported);
        }
        return false;
      }
      return updates.isEmpty() ? response.getConfigurationNumber() <= getNumber() : usableCount > 0;
    }

    @Override
    public void onSuccess(Peer peer, SessionResponse response) {
      if (response.getConfigurationNumber() > getNumber()) {
        start();
      } else {
        callback.run();
      }
    }
  }
}

package org.wuhollow.audit;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.wuhollow.audit.format.FieldWriter;
import org.wuhollow.audit.format.RecordStream;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Organization;

/**
 * The keys under which each organization's admin can have signed a transaction. Before rules
 * version 3, a replaced key counts for one more expiry window, in which a transaction that was
 * endorsed earlier can still be ordered.
 */
final class AdminKeyHistory {
  /** {@code keys} includes replaced keys, which count up to block {@code lastHeight}. */
  private record AcceptedKeys(List<ByteString> keys, long lastHeight) {}

  private final Map<Integer, AcceptedKeys> acceptedByOrganization = new HashMap<>();
  private final Map<Integer, List<ByteString>> currentByOrganization = new HashMap<>();
  private long windowBlocks;

  /** {@code height} is that of the last block under the previous configuration. */
  void applyConfiguration(Configuration configuration, long height) {
    windowBlocks = Math.max(windowBlocks, configuration.getLimits().getExpiryWindowBlocks());
    for (Organization organization : configuration.getOrganizationsList()) {
      List<ByteString> keys = organization.getAdminKeysList();
      if (!keys.equals(currentByOrganization.get(organization.getId()))) {
        List<ByteString> accepted =
            configuration.getRulesVersion() >= 3
                ? keys
                : Stream.concat(keys.stream(), listKeys(organization.getId(), height).stream())
                    .distinct()
                    .toList();
        acceptedByOrganization.put(
            organization.getId(), new AcceptedKeys(accepted, height + 1 + windowBlocks));
        currentByOrganization.put(organization.getId(), keys);
      }
    }
  }

  List<ByteString> listKeys(int organizationId, long height) {
    AcceptedKeys accepted = acceptedByOrganization.get(organizationId);
    return accepted != null && height <= accepted.lastHeight()
        ? accepted.keys()
        : currentByOrganization.getOrDefault(organizationId, List.of());
  }

  void saveTo(DataOutputStream output) throws IOException {
    RecordStream.writeEntries(
        output,
        acceptedByOrganization,
        (organizationId, accepted) -> {
          FieldWriter entry =
              new FieldWriter().writeUvarint(organizationId).writeUvarint(accepted.keys().size());
          accepted.keys().forEach(entry::writeBytes);
          return entry.writeUvarint(accepted.lastHeight()).writeUvarint(windowBlocks);
        });
  }

  /** Follows {@link #applyConfiguration} for the checkpoint at {@code height}. */
  void loadFrom(DataInputStream input, long height) throws IOException {
    RecordStream.readEntries(
        input,
        entry -> {
          int organizationId = entry.readInt();
          List<ByteString> keys = entry.readList(key -> ByteString.copyFrom(key.readBytes()));
          long lastHeight = height + 1 + windowBlocks;
          // A checkpoint of release 0.2.0 lacks these fields.
          if (entry.hasRemaining()) {
            lastHeight = entry.readUvarint();
            windowBlocks = entry.readUvarint();
          }
          acceptedByOrganization.put(organizationId, new AcceptedKeys(keys, lastHeight));
        });
  }
}

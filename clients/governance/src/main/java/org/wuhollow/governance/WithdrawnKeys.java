package org.wuhollow.governance;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SignedConfigurationUpdate;

/**
 * The keys that members have replaced, and that a thief or a former auditor can have. No rotation
 * changes a member bundle, so an old one would list them again.
 */
final class WithdrawnKeys {
  private WithdrawnKeys() {}

  static void refuseWithdrawnKeys(NetworkConfiguration base, Configuration next) {
    Set<ByteString> withdrawnKeys = collectWithdrawnKeys(base);
    for (Organization member : next.getOrganizationsList()) {
      Set<ByteString> newKeys = collectKeysInUse(member);
      Organization current = base.findOrganization(member.getId());
      if (current != null) {
        newKeys.removeAll(collectKeysInUse(current));
      }
      if (newKeys.stream().anyMatch(withdrawnKeys::contains)) {
        throw new IllegalArgumentException(
            "the update lists a key of %s that an earlier one has replaced, or a TLS root with revoked certificates; use the bundle of a new 'wuhollow member init'"
                .formatted(member.getName()));
      }
    }
  }

  private static Set<ByteString> collectWithdrawnKeys(NetworkConfiguration base) {
    Set<ByteString> withdrawnKeys = new HashSet<>();
    Configuration earlier = base.getGenesis().getConfiguration();
    for (SignedConfigurationUpdate update : base.listUpdates()) {
      Configuration later = UpdateRules.parseUpdate(update.getUpdate()).getConfiguration();
      Map<Integer, Organization> laterById =
          later.getOrganizationsList().stream()
              .collect(Collectors.toMap(Organization::getId, Function.identity()));
      for (Organization member : earlier.getOrganizationsList()) {
        Organization successor = laterById.get(member.getId());
        if (successor != null) {
          Set<ByteString> keys = collectKeysInUse(member);
          keys.removeAll(collectKeysInUse(successor));
          withdrawnKeys.addAll(keys);
        } else if (member.getRevokedTlsKeysCount() > 0) {
          // A new entry has no revocations.
          withdrawnKeys.addAll(member.getTlsRootsList());
        }
      }
      earlier = later;
    }
    return withdrawnKeys;
  }

  /** Earlier encryption keys stay listed, but get no new amounts. */
  private static Set<ByteString> collectKeysInUse(Organization member) {
    Set<ByteString> keys = new HashSet<>(member.getAdminKeysList());
    keys.addAll(member.getTlsRootsList());
    keys.add(member.getRecoveryKey());
    if (member.getEncryptionKeysCount() > 0) {
      keys.add(member.getEncryptionKeysList().getLast());
    }
    keys.remove(ByteString.EMPTY);
    return keys;
  }
}

package org.wuhollow.peer;

import java.util.List;
import java.util.Map;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.EncryptionKeyStore;
import org.wuhollow.node.NodeContext;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Which of its organization's listed encryption keys a peer lacks.
 *
 * @param hasNewestKey false makes the peer unready. An older key does not, since it can be lost for
 *     good.
 */
record EncryptionKeyStatus(List<Integer> missingKeyNumbers, boolean hasNewestKey) {
  static EncryptionKeyStatus of(NodeContext context) {
    NetworkConfiguration configuration = context.getConfiguration();
    NodeDefinition self = configuration.findPeer(context.getNodeId());
    if (self == null) {
      return new EncryptionKeyStatus(List.of(), true);
    }
    int organizationId = self.getOrganizationId();
    List<Integer> numbers = context.getKeyring(organizationId).listMissingKeyNumbers(configuration);
    return new EncryptionKeyStatus(
        numbers, !numbers.contains(configuration.getEncryptionKeys(organizationId).size() - 1));
  }

  void addDetails(Map<String, Object> details) {
    details.put("missing_encryption_keys", missingKeyNumbers);
    if (!missingKeyNumbers.isEmpty()) {
      details.put(
          "encryption_key_warning", EncryptionKeyStore.describeMissingKeys(missingKeyNumbers));
    }
  }
}

package org.wuhollow.client.reader;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.protocol.ClientRecord;

/**
 * Verifies that an identity transaction, which its creator alone endorses, did what its arguments
 * say.
 */
final class IdentityResultVerifier {
  private IdentityResultVerifier() {}

  /** Throws {@link MalformedDataException} if it did not. */
  static void verifyResult(int organizationId, TransactionContent content)
      throws InvalidProtocolBufferException {
    String key = "client/" + organizationId + "/" + content.arguments().getOrDefault("name", "");
    List<TransactionContent.KeyChange> changes = content.changes();
    if (!content.identity().equals(Proposal.ADMIN_IDENTITY)
        || changes.size() != 1
        || !changes.getFirst().key().equals(key)
        || changes.getFirst().kind() != TransactionContent.KeyChange.Kind.WRITE
        || !content.events().isEmpty()
        || !content.returnValue().isEmpty()
        || !isRequestedRecord(ClientRecord.parseFrom(changes.getFirst().value()), content)) {
      throw new MalformedDataException(
          "the transaction's result is not that of identity." + content.function());
    }
  }

  private static boolean isRequestedRecord(ClientRecord client, TransactionContent content) {
    Map<String, String> arguments = content.arguments();
    return switch (content.function()) {
      case "enroll" ->
          !client.getIsRevoked()
              && HexFormat.of()
                  .formatHex(client.getPublicKey().toByteArray())
                  .equalsIgnoreCase(arguments.get("public_key"))
              && Set.copyOf(client.getRolesList())
                  .equals(parseRoles(arguments.getOrDefault("roles", "")));
      case "revoke" -> client.getIsRevoked();
      default -> false;
    };
  }

  private static Set<String> parseRoles(String text) {
    return Arrays.stream(text.split(",", -1))
        .map(String::strip)
        .filter(role -> !role.isEmpty())
        .collect(Collectors.toSet());
  }
}

package org.wuhollow.core.config;

import com.google.protobuf.ByteString;
import java.util.stream.Stream;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.protocol.Approval;

/** An admin's statement that its organization accepts a genesis. */
public final class GenesisApprovals {
  private GenesisApprovals() {}

  public static Approval createApproval(Hash networkId, int organizationId, SigningKey adminKey) {
    return Approval.newBuilder()
        .setOrganizationId(organizationId)
        .setPublicKey(adminKey.getVerifyingKey().getBytes())
        .setSignature(adminKey.sign(SignatureDomain.GENESIS_APPROVAL, networkId, ByteString.EMPTY))
        .build();
  }

  /**
   * Returns whether {@code approval} signs the genesis of {@code latest} with a key that is, or
   * once was, an admin key of {@code organizationName}.
   */
  public static boolean isApprovedBy(
      NetworkConfiguration latest, String organizationName, Approval approval) {
    return Stream.concat(
                Stream.of(latest.getGenesis().getConfiguration()),
                latest.listUpdates().stream()
                    .map(update -> UpdateRules.parseUpdate(update.getUpdate()).getConfiguration()))
            .flatMap(configuration -> configuration.getOrganizationsList().stream())
            .anyMatch(
                organization ->
                    organization.getName().equals(organizationName)
                        && organization.getId() == approval.getOrganizationId()
                        && organization.getAdminKeysList().contains(approval.getPublicKey()))
        && isSignatureValid(latest.getNetworkId(), approval);
  }

  /**
   * Returns whether {@code approval} signs the genesis with a key that no configuration through
   * {@code latest} lists.
   */
  public static boolean hasUnknownSigner(NetworkConfiguration latest, Approval approval) {
    return latest
            .streamAllConfigurations()
            .flatMap(configuration -> configuration.getOrganizationsList().stream())
            .noneMatch(
                organization -> organization.getAdminKeysList().contains(approval.getPublicKey()))
        && isSignatureValid(latest.getNetworkId(), approval);
  }

  private static boolean isSignatureValid(Hash networkId, Approval approval) {
    try {
      return VerifyingKey.fromBytes(approval.getPublicKey())
          .verify(
              SignatureDomain.GENESIS_APPROVAL,
              networkId,
              ByteString.EMPTY,
              approval.getSignature());
    } catch (MalformedDataException e) {
      return false;
    }
  }
}

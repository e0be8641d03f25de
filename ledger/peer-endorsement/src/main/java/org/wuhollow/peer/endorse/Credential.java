package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.wuhollow.contract.Caller;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.VerifyingKey;

/**
 * An identity that is enrolled and not revoked, or an admin.
 *
 * @param identityVersion the version of the identity's record in the state
 * @param keys one key, or all of an admin's
 * @param encryptedLimits empty for an identity that never had limits
 * @param customer derived from {@code roles}, whose strings are rarely in the processor's cache
 */
public record Credential(
    long identityVersion,
    List<VerifyingKey> keys,
    Set<String> roles,
    ByteString encryptedLimits,
    Optional<String> customer) {
  public Credential(
      long identityVersion,
      List<VerifyingKey> keys,
      Set<String> roles,
      ByteString encryptedLimits) {
    this(identityVersion, keys, roles, encryptedLimits, Caller.findCustomer(roles));
  }

  /** Creates a credential without limits. */
  public Credential(long identityVersion, List<VerifyingKey> keys, Set<String> roles) {
    this(identityVersion, keys, roles, ByteString.EMPTY);
  }

  /** Returns the customer to which the identity is confined, if any. */
  public Optional<String> findCustomer() {
    return customer;
  }

  public boolean hasSigned(
      SignatureDomain domain, Hash networkId, ByteString payload, ByteString signature) {
    for (VerifyingKey key : keys) {
      if (key.verify(domain, networkId, payload, signature)) {
        return true;
      }
    }
    return false;
  }
}

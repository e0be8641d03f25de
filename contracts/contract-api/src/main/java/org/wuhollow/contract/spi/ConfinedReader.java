package org.wuhollow.contract.spi;

import org.wuhollow.contract.Caller;
import org.wuhollow.contract.SecretReader;

/** Reveals nothing, until a contract states that a secret belongs to the caller's customer. */
public record ConfinedReader(SecretReader memberReader, int organizationId, String customer)
    implements SecretReader {
  /** Returns what {@code caller} may read of the secrets that its member may. */
  public static SecretReader confineReader(SecretReader memberReader, Caller caller) {
    return caller
        .findCustomer()
        .<SecretReader>map(
            customer -> new ConfinedReader(memberReader, caller.organization().id(), customer))
        .orElse(memberReader);
  }

  @Override
  public SecretReader forCustomer(int ownerId, String ownerCustomer) {
    return ownerId == organizationId && !customer.isEmpty() && ownerCustomer.equals(customer)
        ? memberReader
        : this;
  }
}

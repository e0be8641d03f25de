package org.wuhollow.grain.model;

import java.util.List;
import java.util.Locale;

/**
 * Names a cash account.
 *
 * @param customer for whom the owner holds it, or empty
 */
public record Account(int bankId, int ownerId, String customer, String currency, String name) {
  public Account(int bankId, Party owner, String currency, String name) {
    this(bankId, owner.memberId(), owner.customer(), currency, name);
  }

  /** Names an account that the owner holds for itself. */
  public Account(int bankId, int ownerId, String currency, String name) {
    this(bankId, ownerId, "", currency, name);
  }

  /**
   * Parses the key of an account, of its debits or of its freeze.
   *
   * @throws IllegalArgumentException if the key is malformed
   */
  public static Account parseKey(String key) {
    String[] segments = key.split("/", -1);
    boolean hasCustomer =
        segments.length == 6
            && segments[3].length() > 1
            && segments[3].startsWith(GrainKeys.CUSTOMER_MARKER);
    if (segments.length != 5 && !hasCustomer) {
      throw new IllegalArgumentException("key " + key + " names no account");
    }
    return new Account(
        Integer.parseInt(segments[1]),
        Integer.parseInt(segments[2]),
        hasCustomer ? segments[3].substring(1) : "",
        segments[segments.length - 2],
        segments[segments.length - 1]);
  }

  public Party getOwner() {
    return new Party(ownerId, customer);
  }

  public String buildKey() {
    return "account/" + buildPath();
  }

  public String buildFreezeKey() {
    return "freeze/" + buildPath();
  }

  /** {@code transactionId} is hexadecimal. */
  public String buildDepositKey(String transactionId) {
    return "deposit/" + buildPath() + "/" + transactionId.toLowerCase(Locale.ROOT);
  }

  /** Returns the members that may read the balance. */
  public List<Integer> listReaderIds() {
    return List.of(bankId, ownerId);
  }

  private String buildPath() {
    return bankId
        + "/"
        + ownerId
        + "/"
        + GrainKeys.buildCustomerSegment(customer)
        + currency
        + "/"
        + name;
  }
}

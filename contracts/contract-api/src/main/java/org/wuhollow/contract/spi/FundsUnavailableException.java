package org.wuhollow.contract.spi;

/** An account whose balance the caller may not read does not cover its debit. */
public final class FundsUnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String accountKey;

  FundsUnavailableException(String accountKey) {
    super("insufficient funds in " + accountKey, null, false, false);
    this.accountKey = accountKey;
  }

  public String getAccountKey() {
    return accountKey;
  }
}

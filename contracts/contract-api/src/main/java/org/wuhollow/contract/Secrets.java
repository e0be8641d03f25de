package org.wuhollow.contract;

import java.util.Collection;

/**
 * One invocation's access to confidential values.
 *
 * <p>A transaction only handles them, so that its reads and changes reveal nothing. Its checks run
 * after the function has returned, in the order of the calls, and the first that fails rejects the
 * whole transaction. The methods of {@link SecretReader} are for queries, reports and messages.
 */
public interface Secrets extends SecretReader {
  /** Builds the message of a failed check. Only the caller's member runs it and sees the result. */
  @FunctionalInterface
  interface Message {
    /** {@code reader} also knows the arguments, and the balances before the failed step. */
    String formatMessage(SecretReader reader);
  }

  /**
   * Returns a {@linkplain ContractFunction#withSecretParameters secret argument} times 10^{@code
   * scale}. The transaction is rejected unless it is a decimal number with at most {@code scale}
   * decimals, and from {@code minimum} to 2^63-1 units. An argument can be taken in only one way.
   *
   * @param scale 0 to 18
   * @param readerIds the members that may read it besides the caller's. All of them must endorse.
   */
  SecretAmount getAmount(String name, int scale, long minimum, Collection<Integer> readerIds);

  /** Returns a secret argument's text, encrypted for storage. Readers are as for an amount. */
  byte[] encryptArgument(String name, Collection<Integer> readerIds);

  /**
   * Returns an amount in the form that {@link SecretAmount#decode} reads, for storage. The
   * transaction is rejected unless it is from 0 to 2^63-1.
   */
  byte[] encodeAmount(SecretAmount amount);

  /** Requires equal amounts, and the endorsements of their readers, among whom is the caller. */
  void requireEqual(SecretAmount left, SecretAmount right, Message message);

  /** Like {@link #requireEqual}, but {@code amount} may also exceed {@code minimum}. */
  void requireAtLeast(SecretAmount amount, SecretAmount minimum, Message message);

  /**
   * Returns whether the key is an account: it has an {@linkplain IntegerValues integer value},
   * which is its public opening balance. Records no read of an existing one, so a contract must
   * never change or delete an account.
   */
  boolean hasAccount(String accountKey);

  /**
   * Moves an amount between two accounts, whose guards must be among its readers and must endorse.
   * The debited account needs a {@linkplain GuardRule#forDebits guard rule for debits}.
   *
   * @param message for a balance below the amount
   */
  void transferAmount(String debitedKey, String creditedKey, SecretAmount amount, Message message);

  /**
   * States the money that this call moves or commits, which counts against the limits of the
   * caller's identity. Of several, the largest counts. Without any, the call's transfers or its
   * secret amount arguments count, whichever sum is larger.
   *
   * @param scale the number of decimals of {@code amount}, 0 to 18
   */
  void countAmount(SecretAmount amount, int scale);

  /** Like {@link #transferAmount}, but debits no account. */
  void depositAmount(String creditedKey, SecretAmount amount);

  /** Like {@link #transferAmount}, but credits no account. */
  void withdrawAmount(String debitedKey, SecretAmount amount, Message message);
}

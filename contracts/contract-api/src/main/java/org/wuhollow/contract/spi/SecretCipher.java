package org.wuhollow.contract.spi;

import java.math.BigInteger;
import java.util.List;
import java.util.OptionalLong;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.SecretReader;

/**
 * One endorser's keys and balances, for one transaction. The caller's member encrypts each new
 * value, and every other member checks and adopts that encryption. A method throws {@link
 * ContractRejection} to reject the transaction, or any other exception to refuse it.
 */
public interface SecretCipher {
  /** The scale of an argument that is encrypted as text. */
  int TEXT = -1;

  /** An encrypted value. */
  interface Value {
    /** Returns the readers in ascending order. */
    List<Integer> listReaderIds();

    /** Returns nothing unless this is an amount that the endorser can decrypt. */
    OptionalLong findUnits();

    byte[] encode();
  }

  /** Returns whether the endorser has the keys of this member. */
  boolean hasKeysOf(int organizationId);

  /** Returns what the caller's member may read. Only its endorser is asked. */
  SecretReader getCallerReader();

  /** Returns the plain text of a secret argument. Only the caller's endorser is asked. */
  String getArgumentText(int index);

  Value decodeValue(byte[] encoded);

  /** The argument's text is an amount of this {@code scale}, unless that is {@link #TEXT}. */
  Value sealArgument(int index, int scale, List<Integer> readerIds);

  /** Only the caller's endorser uses {@code units}. */
  Value sealAmount(long units, List<Integer> readerIds);

  /** Returns the derived guards of an account, and checks that its debit key has them if needed. */
  List<Integer> listGuardIds(String accountKey, boolean isDebited);

  /**
   * An account before the transaction. One that does not exist yet has the opening balance 0.
   *
   * @param openingBalance the part of {@code units} that is the account's integer, or empty if a
   *     transaction's own change of that integer is ignored
   */
  record Balance(BigInteger units, OptionalLong openingBalance) {}

  /** Returns the balance of an account that the endorser guards. */
  Balance getBalance(String accountKey);
}

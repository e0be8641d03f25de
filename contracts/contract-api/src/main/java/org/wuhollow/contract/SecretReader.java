package org.wuhollow.contract;

import java.math.BigInteger;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Reveals secrets to one member. Each method returns nothing for a secret that the member may not
 * read.
 */
public interface SecretReader {
  /** Reads only public amounts. */
  SecretReader NONE = new SecretReader() {};

  /** Returns the value of an amount that is public, stored, or computed from such amounts. */
  default Optional<BigInteger> findAmount(SecretAmount amount) {
    return switch (amount) {
      case SecretAmount.Public known -> Optional.of(BigInteger.valueOf(known.units()));
      case SecretAmount.Stored stored -> {
        OptionalLong units = findUnits(stored.encoded());
        yield units.isEmpty()
            ? Optional.empty()
            : Optional.of(BigInteger.valueOf(units.getAsLong()));
      }
      case SecretAmount.Argument unused -> Optional.empty();
      case SecretAmount.Sum sum -> {
        // A client learns which keys to fetch from a first pass, in which no operand is readable.
        Optional<BigInteger> left = findAmount(sum.left());
        Optional<BigInteger> right = findAmount(sum.right());
        yield left.flatMap(units -> right.map(units::add));
      }
      case SecretAmount.Product product -> findAmount(product.operand()).map(product::applyRatio);
    };
  }

  /**
   * Returns the reader for secrets that belong to {@code customer} of the member {@code
   * organizationId}. The reader of a {@linkplain Caller#findCustomer confined} caller reveals
   * secrets only through this method, and only for its own customer.
   */
  default SecretReader forCustomer(int organizationId, String customer) {
    return this;
  }

  /** Decrypts one encrypted amount. Contracts call {@link #findAmount} instead. */
  default OptionalLong findUnits(byte[] encrypted) {
    return OptionalLong.empty();
  }

  /** Decrypts what {@link Secrets#encryptArgument} returned. */
  default Optional<String> findText(byte[] encrypted) {
    return Optional.empty();
  }

  /**
   * Returns the opening balance of an existing account plus its payments. Its guards may read it.
   */
  default Optional<BigInteger> findBalance(String accountKey) {
    return Optional.empty();
  }
}

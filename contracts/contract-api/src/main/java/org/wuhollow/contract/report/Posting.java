package org.wuhollow.contract.report;

import java.math.BigInteger;
import java.util.List;

/**
 * A change of an account's balance: a leg of a payment, or a public change of its integer.
 *
 * @param units negative for a debit
 * @param balance the account's balance after the posting
 * @param debitedKeys the accounts that the payments of the same function call debit, in order. For
 *     a public change, the keys of the account's type to which the call added a negative amount.
 */
public record Posting(
    BigInteger units,
    BigInteger balance,
    List<String> debitedKeys,
    List<String> creditedKeys,
    Revision.Origin origin) {}

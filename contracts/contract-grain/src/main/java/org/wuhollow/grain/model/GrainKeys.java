package org.wuhollow.grain.model;

import org.wuhollow.contract.GuardRule;

/** Builds the contract's keys. The state key is the contract ID's byte followed by one of these. */
public final class GrainKeys {
  /** Serials below this are the warehouse's to issue; splits and merges use the others. */
  public static final long FIRST_DERIVED_SERIAL = 100_000_000_000L;

  public static final long MAX_SERIAL = 999_999_999_999L;

  /** Sorts after every currency, so a member's own accounts precede those of all its customers. */
  public static final String CUSTOMER_MARKER = "~";

  private GrainKeys() {}

  public static String buildSiteKey(int warehouseId, String site) {
    return "site/" + warehouseId + "/" + site;
  }

  /** The value is an integer, and there are no stored guards. */
  public static String buildBalanceKey(int warehouseId, String site, Commodity commodity) {
    return "balance/" + warehouseId + "/" + site + "/" + commodity.getName();
  }

  public static String buildLotKey(int warehouseId, String ticket) {
    return "lot/" + warehouseId + "/" + ticket;
  }

  public static String buildReceiptPrefix(int warehouseId) {
    return "receipt/" + warehouseId + "/";
  }

  /** Pads the serial with zeros to 12 digits, so that key order is numeric order. */
  public static String buildReceiptKey(int warehouseId, long serial) {
    if (serial < 0 || serial > MAX_SERIAL) {
      throw new IllegalArgumentException(
          "serial must be from 0 to " + MAX_SERIAL + ", but is " + serial);
    }
    return "receipt/" + warehouseId + "/" + Long.toString(MAX_SERIAL + 1 + serial).substring(1);
  }

  /** The value is the warehouse's memo in UTF-8, and there are no stored guards. */
  public static String buildMemoKey(Title.OfReceipt title) {
    return "memo/" + title.warehouseId() + "/" + title.serial();
  }

  /** The guards of a key with a receipt's prefix can end it with any text. */
  public static boolean hasPaddedSerial(String receiptKey) {
    int start = receiptKey.indexOf('/', "receipt/".length()) + 1;
    for (int index = start; index < receiptKey.length(); index++) {
      if (receiptKey.charAt(index) < '0' || receiptKey.charAt(index) > '9') {
        return false;
      }
    }
    return receiptKey.length() - start == 12;
  }

  public static long parseSerial(String receiptKey) {
    return Long.parseLong(receiptKey, receiptKey.lastIndexOf('/') + 1, receiptKey.length(), 10);
  }

  public static String buildAccountPrefix(int bankId, int ownerId) {
    return "account/" + bankId + "/" + ownerId + "/";
  }

  /** For the member itself, the prefix also covers its customers' accounts, which sort last. */
  public static String buildAccountPrefix(int bankId, Party owner) {
    return buildAccountPrefix(bankId, owner.memberId()) + buildCustomerSegment(owner.customer());
  }

  static String buildCustomerSegment(String customer) {
    return customer.isEmpty() ? "" : CUSTOMER_MARKER + customer + "/";
  }

  /** The value is an integer, and there are no stored guards. */
  public static String buildAccountKey(int bankId, int ownerId, String currency, String account) {
    return buildAccountPrefix(bankId, ownerId) + currency + "/" + account;
  }

  public static String buildShipmentKey(int shipperId, String shipment) {
    return "shipment/" + shipperId + "/" + shipment;
  }

  public static String buildLoanTermsKey(int bankId, int borrowerId, String loan) {
    return "loan-terms/" + bankId + "/" + borrowerId + "/" + loan;
  }

  public static String buildTenderKey(int borrowerId, int bankId, String loan) {
    return "tender/" + borrowerId + "/" + bankId + "/" + loan;
  }

  /** The value is the borrower's reason in UTF-8. */
  public static String buildDisputeKey(int bankId, int borrowerId, String loan) {
    return "dispute/" + bankId + "/" + borrowerId + "/" + loan;
  }

  /** The value is empty. */
  public static String buildArbitrationKey(int bankId, int borrowerId, int arbiterId, String loan) {
    return "arbitration/" + bankId + "/" + borrowerId + "/" + arbiterId + "/" + loan;
  }

  public static String buildRulingKey(int bankId, int borrowerId, String loan) {
    return "ruling/" + bankId + "/" + borrowerId + "/" + GuardRule.MAJORITY_ID + "/" + loan;
  }

  public static String buildLoanKey(int bankId, String loan) {
    return "loan/" + bankId + "/" + loan;
  }

  public static String buildCreditTermsKey(
      int bankId, int applicantId, int beneficiaryId, String credit) {
    return "credit-terms/" + bankId + "/" + applicantId + "/" + beneficiaryId + "/" + credit;
  }

  public static String buildCreditKey(int bankId, String credit) {
    return "credit/" + bankId + "/" + credit;
  }

  public static String buildPresentationKey(int bankId, int beneficiaryId, String credit) {
    return "presentation/" + bankId + "/" + beneficiaryId + "/" + credit;
  }

  public static String buildCorrespondentKey(int bankId, int otherBankId, String currency) {
    return "correspondent/" + bankId + "/" + otherBankId + "/" + currency;
  }

  public static String buildCorrectionKey(int warehouseId, int holderId, String correction) {
    return "correction/" + warehouseId + "/" + holderId + "/" + correction;
  }

  public static String buildWithdrawalKey(int bankId, int ownerId, String withdrawal) {
    return "withdrawal/" + bankId + "/" + ownerId + "/" + withdrawal;
  }

  /** {@code ownerId} is 0 for the policy of the whole bank. */
  public static String buildWithdrawalPolicyKey(int bankId, int ownerId) {
    return "withdrawal-policy/" + bankId + "/" + ownerId;
  }

  public static String buildReversalKey(int bankId, int ownerId, String reversal) {
    return "reversal/" + bankId + "/" + ownerId + "/" + reversal;
  }

  /**
   * The value is an integer: the sum of the differences that adjust_stock recorded since version 2.
   */
  public static String buildAdjustmentKey(int warehouseId, String site, Commodity commodity) {
    return "adjustment/" + warehouseId + "/" + site + "/" + commodity.getName();
  }

  /** Returns the exclusive end of the keys that start with {@code prefix}, which ends in '/'. */
  public static String buildPrefixEnd(String prefix) {
    return prefix.substring(0, prefix.length() - 1) + (char) ('/' + 1);
  }
}

package org.wuhollow.grain.model;

/**
 * For whom a member holds a title or an account.
 *
 * @param customer the member's opaque ID of a customer, or empty for the member itself
 */
public record Party(int memberId, String customer) {
  public static Party ofMember(int memberId) {
    return new Party(memberId, "");
  }
}

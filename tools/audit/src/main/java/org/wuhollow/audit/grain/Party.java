package org.wuhollow.audit.grain;

/** A member, or one of its customers. {@code customer} is empty for the member itself. */
record Party(int memberId, String customer) {
  static Party ofMember(int memberId) {
    return new Party(memberId, "");
  }
}

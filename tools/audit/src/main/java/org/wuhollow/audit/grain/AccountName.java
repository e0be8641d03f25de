package org.wuhollow.audit.grain;

import static org.wuhollow.audit.format.BadDataException.require;

import java.util.List;

/** The segments that follow the type in the key of an account, a freeze or a deposit. */
record AccountName(int bankId, Party owner, String currency, String name) {
  static AccountName parseSegments(List<String> segments) {
    boolean hasCustomer = segments.size() == 6 && segments.get(3).matches("~.+");
    require(segments.size() == 5 || hasCustomer, "its key is malformed");
    return new AccountName(
        Integer.parseInt(segments.get(1)),
        new Party(
            Integer.parseInt(segments.get(2)), hasCustomer ? segments.get(3).substring(1) : ""),
        segments.get(segments.size() - 2),
        segments.getLast());
  }

  static AccountName parseKey(String key) {
    return parseSegments(List.of(key.split("/", -1)));
  }

  String buildKey(String keyType) {
    return keyType
        + "/"
        + bankId
        + "/"
        + owner.memberId()
        + (owner.customer().isEmpty() ? "" : "/~" + owner.customer())
        + "/"
        + currency
        + "/"
        + name;
  }
}

package org.example.forward;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.wuhollow.contract.ContractContext;

/**
 * The answer of {@code grain.get_receipt}. In a transaction, validators check that it is current.
 */
record Receipt(String json) {
  static Receipt load(ContractContext context, Forward forward, String serial) {
    Map<String, String> arguments =
        Map.of("warehouse", forward.goods().getFirst(), "serial", serial);
    return new Receipt(
        new String(context.callContract("grain", "get_receipt", arguments).returnValue(), UTF_8));
  }

  /** The price of a customer's receipt would go to that customer. */
  boolean isHeldBy(String member) {
    return getField("holder").equals(member) && getField("customer").isEmpty();
  }

  boolean isOfferedTo(String member) {
    return getField("buyer").equals(member);
  }

  boolean hasGoodsOf(Forward forward) {
    for (int i = 0; i < ForwardContract.GOODS.size(); i++) {
      String name = ForwardContract.GOODS.get(i);
      String agreed = forward.goods().get(i);
      boolean isEqual =
          name.equals("quantity")
              ? new BigDecimal(agreed).compareTo(new BigDecimal(getField(name))) == 0
              : agreed.equals(getField(name));
      if (!isEqual) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the empty text for an absent field. A memo cannot forge one: its quotes are escaped.
   */
  private String getField(String name) {
    Matcher matcher = Pattern.compile("[{,]\"" + name + "\":\"([^\"]*)\"").matcher(json);
    return matcher.find() ? matcher.group(1) : "";
  }
}

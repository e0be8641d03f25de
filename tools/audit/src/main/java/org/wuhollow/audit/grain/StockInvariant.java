package org.wuhollow.audit.grain;

import static org.wuhollow.audit.format.BadDataException.require;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Result;

/**
 * Stock changes only by what is issued, delivered, redeemed, shipped or adjusted, and the live
 * receipts change with it, adjustments aside. It follows that splits and merges conserve quantity.
 */
final class StockInvariant {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final int WEIGHT_SCALE = 3;
  private static final Pattern NONCANONICAL_TICKET =
      Pattern.compile("[^A-Z0-9-]|(?<![0-9])(-|0[0-9])|-(?![0-9])");
  private static final Pattern CHAIN_INDEX = Pattern.compile("~[1-9][0-9]*$");

  private StockInvariant() {}

  static void check(Effects effects) {
    Map<String, Long> received = new HashMap<>();
    for (Effects.Change change : effects.otherChanges) {
      if (change.getKeyType().equals("lot")) {
        require(
            effects.isVersionOne()
                || !NONCANONICAL_TICKET
                    .matcher(CHAIN_INDEX.matcher(change.segments().getLast()).replaceFirst(""))
                    .find(),
            "the key of its lot is not a canonical ticket");
        GrainRecords.Lot lot = GrainRecords.decodeLot(change.after());
        Effects.addDelta(received, lot.goods().buildStockName(change.segments().get(1)), lot.net());
      }
    }
    long stockDelta = effects.stockDeltas.values().stream().reduce(0L, Math::addExact);
    require(
        effects.stockDeltas.size() <= 1 || effects.isFunction("approve_correction"),
        "it changes several balances");
    require(
        received.isEmpty() || effects.isFunction("issue_receipt", "deliver_shipment"),
        "it records a lot");
    long recordedAdjustment =
        effects
            .findChange("adjustment")
            .map(
                change ->
                    Math.subtractExact(
                        GrainRecords.decodeInteger(change.after()),
                        change.before() == null ? 0 : GrainRecords.decodeInteger(change.before())))
            .orElse(0L);
    require(
        recordedAdjustment
            == (effects.isFunction("adjust_stock") && !effects.isVersionOne() ? stockDelta : 0),
        "the sum of adjustments does not change by the adjustment");
    switch (effects.function.getName()) {
      case "adjust_stock" ->
          require(
              stockDelta == readRecordedDifference(effects.result),
              "the stock does not change by the recorded difference");
      case "redeem_receipt" -> require(stockDelta < 0, "the stock does not fall");
      // CorrectionInvariant checks the receipts, which the stock must follow.
      case "approve_correction" -> {}
      case "ship_lot", "accept_shipment" ->
          require(
              stockDelta == -sumNewShipments(effects),
              "the stock does not fall by the bill of lading's quantity");
      default ->
          require(
              effects.stockDeltas.equals(received),
              "the stock does not change by the net weight of the lots received");
    }
    Map<String, Long> expected =
        effects.isFunction("adjust_stock") ? Map.of() : effects.stockDeltas;
    if (!effects.liveQuantityDeltas.equals(expected)) {
      throw new BadDataException(
          "quantity is not conserved: live receipts change by "
              + effects.liveQuantityDeltas
              + " thousandths, but should by "
              + expected);
    }
    boolean deliversShipment =
        effects.titleChanges.stream()
            .anyMatch(change -> change.after().status() == GrainRecords.TitleStatus.DELIVERED);
    require(
        deliversShipment == effects.isFunction("deliver_shipment"),
        "a bill of lading must end exactly when it is delivered");
  }

  private static long sumNewShipments(Effects effects) {
    return effects.titleChanges.stream()
        .filter(change -> !change.isReceipt())
        .map(change -> change.after().getLiveQuantity())
        .reduce(0L, Math::addExact);
  }

  private static long readRecordedDifference(Result result) {
    require(result.events().count() == 1, "it does not record one difference");
    try {
      String difference =
          MAPPER.readTree(result.events().firstPayload()).path("difference").asText();
      require(
          Arrays.equals(
              result.returnValue(), MAPPER.writeValueAsBytes(Map.of("difference", difference))),
          "it returns another difference than it records");
      return new BigDecimal(difference).scaleByPowerOfTen(WEIGHT_SCALE).longValueExact();
    } catch (IOException e) {
      throw new BadDataException("its event is not JSON");
    }
  }
}

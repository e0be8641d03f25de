package org.wuhollow.audit.grain;

import static org.wuhollow.audit.format.BadDataException.require;

import java.math.BigInteger;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.grain.GrainRecords.Carriage;
import org.wuhollow.audit.grain.GrainRecords.Title;
import org.wuhollow.audit.grain.GrainRecords.TitleStatus;
import org.wuhollow.audit.state.StateValue;

/**
 * Since version 2, a bill of lading needs its shipper's acceptance and replaces the receipt that it
 * names, and an outturn is within the tolerance or accepted by the holder.
 */
final class ShippingInvariant {
  private static final BigInteger HUNDRED_PERCENT = BigInteger.valueOf(10_000);

  private ShippingInvariant() {}

  static void check(Effects effects) {
    for (Effects.TitleChange change : effects.titleChanges) {
      StateValue previous = change.change().before();
      if (change.isReceipt() || previous == null || effects.isVersionOne()) {
        continue;
      }
      Carriage before = GrainRecords.decodeCarriage(previous);
      Carriage after = GrainRecords.decodeCarriage(change.change().after());
      require(
          after.origin().equals(before.origin())
              && ((effects.isFunction("divert_shipment")
                      && !effects.hasRole(before.destinationId(), "warehouse"))
                  || (after.destinationId() == before.destinationId()
                      && after.site().equals(before.site())))
              && after.toleranceBasisPoints() == before.toleranceBasisPoints(),
          "the route or the tolerance of a shipment changes");
      if (effects.isFunction("accept_shipment")) {
        checkAcceptance(effects, change, after);
      } else if (effects.isFunction("deliver_shipment")) {
        checkDelivery(effects, change.after(), before, after.outturn());
      }
    }
    require(
        !effects.isFunction("accept_shipment")
            || effects.titleChanges.stream().anyMatch(change -> !change.isReceipt()),
        "it accepts no shipment");
  }

  private static void checkAcceptance(
      Effects effects, Effects.TitleChange shipment, Carriage carriage) {
    Title bill = shipment.after();
    require(
        effects.proposal.organizationId() == shipment.change().getOrganizationId(1),
        "the caller is not the shipper");
    var shipped =
        new Title(
            bill.goods(),
            bill.quantity(),
            bill.holderId(),
            bill.customer(),
            TitleStatus.SHIPPED,
            0,
            "",
            null);
    require(
        bill.status() == TitleStatus.LIVE
            && effects.titleChanges.size() == 2
            && effects.titleChanges.stream()
                .anyMatch(
                    change ->
                        change.change().key().equals(carriage.origin().buildKey())
                            && change.after().equals(shipped)),
        "the bill of lading does not replace the receipt that its holder named");
  }

  private static void checkDelivery(Effects effects, Title bill, Carriage carriage, long outturn) {
    require(
        effects.proposal.organizationId() == carriage.destinationId(),
        "the caller is not the destination");
    GrainRecords.Lot lot =
        GrainRecords.decodeLot(
            effects
                .findChange("lot")
                .orElseThrow(() -> new BadDataException("it records no lot"))
                .after());
    var receipt =
        new Title(
            lot.goods(),
            lot.net(),
            bill.holderId(),
            bill.customer(),
            TitleStatus.LIVE,
            0,
            "",
            null);
    require(
        lot.goods().commodity().equals(bill.goods().commodity())
            && (lot.goods().unit() != bill.goods().unit() || lot.net() == outturn)
            && effects.titleChanges.stream()
                .anyMatch(change -> change.isReceipt() && change.after().equals(receipt)),
        "the holder gets no receipt for the outturn");
    BigInteger difference =
        BigInteger.valueOf(outturn - bill.quantity()).abs().multiply(HUNDRED_PERCENT);
    boolean isAsShipped =
        lot.goods().grade().equals(bill.goods().grade())
            && difference.compareTo(
                    BigInteger.valueOf(bill.quantity())
                        .multiply(BigInteger.valueOf(carriage.toleranceBasisPoints())))
                <= 0;
    require(
        isAsShipped
            || new GrainRecords.AcceptedOutturn(lot.net(), lot.goods().unit(), lot.goods().grade())
                .equals(carriage.accepted()),
        "the outturn is neither within the tolerance nor accepted by the holder");
  }
}

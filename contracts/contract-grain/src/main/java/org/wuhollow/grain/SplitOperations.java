package org.wuhollow.grain;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.TitleStatus;
import org.wuhollow.grain.model.Weights;

/** Replaces receipts by others with the same total quantity. */
final class SplitOperations {
  private static final long DERIVED_SERIAL_COUNT =
      GrainKeys.MAX_SERIAL - GrainKeys.FIRST_DERIVED_SERIAL + 1;
  private static final int MAX_SERIAL_COLLISIONS = 8;

  /** 2^64 divided by the golden ratio, which spreads consecutive serials evenly. */
  private static final long SERIAL_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private SplitOperations() {}

  static void splitReceipt(Request request) {
    GrainArguments arguments = request.arguments();
    Title.OfReceipt title = arguments.getReceiptTitle();
    Receipt parent = request.state().getOwnLiveReceipt(title);
    List<Long> quantities = parseQuantities(request, title, parent);
    List<Long> serials = chooseSerials(request, "new_serials", title, quantities.size());
    request.putReceiptWithNote(title, parent.withStatus(TitleStatus.SPLIT));
    for (int i = 0; i < serials.size(); i++) {
      Receipt child =
          Receipt.ofParents(
              parent.goods(),
              quantities.get(i),
              parent.holding().getHolder(),
              List.of(title.serial()));
      request
          .state()
          .createReceipt(new Title.OfReceipt(title.warehouseId(), serials.get(i)), child, "");
    }
  }

  static void mergeReceipts(Request request) {
    GrainArguments arguments = request.arguments();
    int warehouseId = arguments.getOrganizationId("warehouse");
    List<Long> parentSerials =
        arguments.getDistinctList("serials", item -> item.getSerial("serials"));
    if (parentSerials.size() < 2) {
      throw new ContractRejection("argument serials must name at least two receipts");
    }
    Goods goods =
        request
            .state()
            .getReceipt(new Title.OfReceipt(warehouseId, parentSerials.getFirst()))
            .goods();
    long total = 0;
    for (long serial : parentSerials) {
      Title.OfReceipt title = new Title.OfReceipt(warehouseId, serial);
      Receipt parent = request.state().getOwnLiveReceipt(title);
      if (!parent.goods().equals(goods)) {
        throw new ContractRejection(
            request.state().describeTitle(title)
                + " differs from serial "
                + parentSerials.getFirst()
                + " in site, commodity or grade");
      }
      total = Math.addExact(total, parent.quantity());
      request.state().putReceipt(title, parent.withStatus(TitleStatus.MERGED));
    }
    long serial =
        chooseSerials(
                request,
                "new_serial",
                new Title.OfReceipt(warehouseId, parentSerials.getFirst()),
                1)
            .getFirst();
    Receipt merged = Receipt.ofParents(goods, total, request.requireOwner(), parentSerials);
    request
        .state()
        .createReceipt(new Title.OfReceipt(warehouseId, serial), merged, arguments.getMemo());
  }

  /** Returns the listed quantities, followed by the remainder if there is one. */
  private static List<Long> parseQuantities(Request request, Title title, Receipt parent) {
    List<Long> quantities =
        new ArrayList<>(request.arguments().getWeightList("quantities", parent.goods()));
    long remainder = parent.quantity() - quantities.stream().reduce(0L, Math::addExact);
    if (remainder > 0) {
      quantities.add(remainder);
    }
    if (remainder < 0 || quantities.size() < 2) {
      throw new ContractRejection(
          "argument quantities must divide the %s of %s into at least two parts"
              .formatted(
                  Weights.formatWeight(parent.quantity()), request.state().describeTitle(title)));
    }
    return quantities;
  }

  /**
   * Returns the serials in argument {@code name}, or else derives them and returns them to the
   * caller.
   */
  private static List<Long> chooseSerials(
      Request request, String name, Title.OfReceipt parent, int count) {
    if (!request.arguments().isPresent(name)) {
      List<Long> serials = deriveSerials(request.context(), name, parent, count);
      request.returnJson(json -> json.putTexts("serials", serials));
      return serials;
    }
    List<Long> serials =
        request
            .arguments()
            .getDistinctList(
                name,
                item -> item.getLong(name, GrainKeys.FIRST_DERIVED_SERIAL, GrainKeys.MAX_SERIAL));
    if (serials.size() != count) {
      throw new ContractRejection(
          String.format(
              Locale.ROOT,
              "argument %s has %d serials, but %d receipts are created",
              name,
              serials.size(),
              count));
    }
    return serials;
  }

  /**
   * Takes unused serials from a point that the transaction ID selects; a counter would be a hot
   * key. The operations of an atomic transaction share that ID, but no parent.
   */
  private static List<Long> deriveSerials(
      ContractContext context, String name, Title.OfReceipt parent, int count) {
    long start =
        Math.floorMod(
            ByteBuffer.wrap(context.getTransactionId()).getLong()
                + parent.serial() * SERIAL_MULTIPLIER,
            DERIVED_SERIAL_COUNT);
    List<Long> serials = new ArrayList<>();
    for (int offset = 0; serials.size() < count; offset++) {
      if (offset - serials.size() > MAX_SERIAL_COLLISIONS) {
        throw new ContractRejection(
            "found no unused serial; submit again, or give the argument " + name);
      }
      long serial = GrainKeys.FIRST_DERIVED_SERIAL + (start + offset) % DERIVED_SERIAL_COUNT;
      if (context.get(GrainKeys.buildReceiptKey(parent.warehouseId(), serial)).isEmpty()) {
        serials.add(serial);
      }
    }
    return serials;
  }
}

package org.wuhollow.grain;

import java.util.List;
import java.util.function.Function;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.Commodity;
import org.wuhollow.grain.model.ConsentStatus;
import org.wuhollow.grain.model.Correction;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Reversal;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.TitleStatus;

/**
 * Corrects a mistaken receipt or deposit. The warehouse or the bank requests the correction in a
 * record that the owner guards too, and the owner's approval applies it.
 */
final class CorrectionOperations {
  private static final List<String> REPLACEMENT_PARAMETERS =
      List.of("new_serial", "quantity", "commodity", "grade", "site", "new_holder");

  private CorrectionOperations() {}

  static void requestCorrection(Request request) {
    GrainArguments arguments = request.arguments();
    GrainState state = request.state();
    int warehouseId = request.requireRole(Roles.WAREHOUSE);
    String name = arguments.getIdentifier("correction");
    var title = new Title.OfReceipt(warehouseId, arguments.getSerial("serial"));
    Receipt receipt = state.getReceipt(title);
    state.requireStatus(title, receipt.holding(), TitleStatus.LIVE);
    var correction =
        new Correction(
            ConsentStatus.REQUESTED,
            title.serial(),
            receipt.quantity(),
            REPLACEMENT_PARAMETERS.stream().anyMatch(arguments::isPresent)
                ? parseReplacement(request, warehouseId, receipt)
                : null,
            arguments.getText("reason", GrainArguments.MAX_TEXT_BYTES));
    state.createRecord(
        GrainKeys.buildCorrectionKey(warehouseId, receipt.holding().holderId(), name),
        correction.encode(),
        () -> state.describeRecord("correction", warehouseId, name));
  }

  static void approveCorrection(Request request) {
    GrainState state = request.state();
    int holderId = request.requireOwnerRole();
    int warehouseId = request.arguments().getOrganizationId("warehouse");
    Correction correction = closeCorrection(request, warehouseId, holderId, ConsentStatus.APPROVED);
    var title = new Title.OfReceipt(warehouseId, correction.serial());
    Receipt receipt = state.getOwnLiveReceipt(title);
    state.requireQuantity(title, receipt, correction.quantity());
    state.putReceipt(title, receipt.withStatus(TitleStatus.VOIDED), correction.reason());
    Correction.Replacement replacement = correction.replacement();
    if (replacement != null) {
      state.createReceipt(
          new Title.OfReceipt(warehouseId, replacement.serial()),
          Receipt.ofParents(
              replacement.goods(),
              replacement.quantity(),
              replacement.holderId(),
              List.of(title.serial())),
          "");
      if (replacement.goods().site().equals(receipt.goods().site())
          && replacement.goods().commodity() == receipt.goods().commodity()) {
        state.addStock(warehouseId, receipt.goods(), replacement.quantity() - receipt.quantity());
        return;
      }
      state.addStock(warehouseId, replacement.goods(), replacement.quantity());
    }
    state.addStock(warehouseId, receipt.goods(), -receipt.quantity());
  }

  static void cancelCorrection(Request request) {
    int warehouseId = request.arguments().getOrganizationId("warehouse");
    int holderId = request.arguments().getOrganizationId("holder");
    Roles.requireIssuerOrOwner(
        request.context().getCaller(), warehouseId, Roles.WAREHOUSE, holderId);
    var _ = closeCorrection(request, warehouseId, holderId, ConsentStatus.CANCELLED);
  }

  static void requestReversal(Request request) {
    GrainArguments arguments = request.arguments();
    GrainState state = request.state();
    int bankId = request.requireRole(Roles.BANK);
    int ownerId = arguments.getOrganizationId("owner");
    String name = arguments.getIdentifier("reversal");
    var reversal =
        new Reversal(
            ConsentStatus.REQUESTED,
            arguments
                .getSecretMoney("amount", arguments.getCurrency(), 1, List.of(ownerId))
                .toStorable(request.context().getSecrets()),
            arguments.getIdentifier("account"),
            arguments.getText("reason", GrainArguments.MAX_TEXT_BYTES),
            arguments.getOptionalHash("deposit"));
    state.requireAccount(bankId, ownerId, reversal.amount().currency(), reversal.account());
    state.createRecord(
        GrainKeys.buildReversalKey(bankId, ownerId, name),
        reversal.encode(),
        () -> state.describeRecord("reversal", bankId, name));
  }

  static void approveReversal(Request request) {
    int ownerId = request.requireOwnerRole();
    int bankId = request.arguments().getOrganizationId("bank");
    Reversal reversal = closeReversal(request, bankId, ownerId, ConsentStatus.APPROVED);
    request
        .state()
        .withdrawCash(
            new Account(bankId, ownerId, reversal.amount().currency(), reversal.account()),
            reversal.amount());
  }

  static void cancelReversal(Request request) {
    int bankId = request.arguments().getOrganizationId("bank");
    int ownerId = request.arguments().getOrganizationId("owner");
    Roles.requireIssuerOrOwner(request.context().getCaller(), bankId, Roles.BANK, ownerId);
    var _ = closeReversal(request, bankId, ownerId, ConsentStatus.CANCELLED);
  }

  private static Correction.Replacement parseReplacement(
      Request request, int warehouseId, Receipt receipt) {
    GrainArguments arguments = request.arguments();
    GrainState state = request.state();
    var title =
        new Title.OfReceipt(
            warehouseId, arguments.getLong("new_serial", 0, GrainKeys.FIRST_DERIVED_SERIAL - 1));
    state.requireAbsent(title.buildKey(), () -> state.describeTitle(title));
    Goods old = receipt.goods();
    String site = arguments.isPresent("site") ? arguments.getIdentifier("site") : old.site();
    var goods =
        new Goods(
            site,
            arguments.isPresent("commodity")
                ? arguments.getConstant("commodity", Commodity.class)
                : old.commodity(),
            arguments.getGradeOrDefault(old.grade()),
            state.getSite(warehouseId, site).unit());
    boolean keepsQuantity = !arguments.isPresent("quantity") && goods.unit() == old.unit();
    return new Correction.Replacement(
        title.serial(),
        goods,
        keepsQuantity ? receipt.quantity() : arguments.getWeight("quantity", goods),
        arguments.isPresent("new_holder")
            ? arguments.getOrganizationId("new_holder")
            : receipt.holding().holderId());
  }

  private static Correction closeCorrection(
      Request request, int warehouseId, int holderId, ConsentStatus newStatus) {
    String key =
        GrainKeys.buildCorrectionKey(
            warehouseId, holderId, request.arguments().getIdentifier("correction"));
    Correction correction =
        getPendingRequest(request.state(), key, Correction::decode, Correction::status);
    request.context().put(key, correction.withStatus(newStatus).encode());
    return correction;
  }

  private static Reversal closeReversal(
      Request request, int bankId, int ownerId, ConsentStatus newStatus) {
    String key =
        GrainKeys.buildReversalKey(bankId, ownerId, request.arguments().getIdentifier("reversal"));
    Reversal reversal = getPendingRequest(request.state(), key, Reversal::decode, Reversal::status);
    request.context().put(key, reversal.withStatus(newStatus).encode());
    return reversal;
  }

  private static <T> T getPendingRequest(
      GrainState state,
      String key,
      Function<byte[], T> decoder,
      Function<T, ConsentStatus> getStatus) {
    KeySegments segments = KeySegments.parse(key);
    String description =
        state.describeRecord(segments.getType(), segments.getOrganizationId(1), segments.getName())
            + " for "
            + state.getName(segments.getOrganizationId(2));
    T pending = decoder.apply(state.getValue(key, () -> description));
    ConsentStatus status = getStatus.apply(pending);
    if (status != ConsentStatus.REQUESTED) {
      throw new ContractRejection(description + " is " + GrainState.formatConstant(status));
    }
    return pending;
  }
}

package org.wuhollow.grain;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.ConsentStatus;
import org.wuhollow.grain.model.Correction;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.TitleStatus;
import org.wuhollow.grain.model.Weights;

/**
 * Corrects a mistaken receipt. The warehouse requests the correction in a record that the holder
 * guards too, and the holder's approval applies it.
 */
final class CorrectionOperations {
  private static final List<String> REPLACEMENT_PARAMETERS =
      List.of("new_serial", "quantity", "commodity", "grade", "site", "new_holder", "new_customer");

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
            arguments.getText("reason", GrainArguments.MAX_TEXT_BYTES),
            receipt.holding().customer());
    int holderId = receipt.holding().holderId();
    boolean isPending = isMarkPendingForHolder(state, title, receipt);
    state.createRecord(
        GrainKeys.buildCorrectionKey(warehouseId, holderId, name),
        correction.encode(),
        () -> state.describeRecord("correction", warehouseId, name));
    // A request to an earlier holder is superseded instead, since only that holder's peers can
    // endorse its cancellation.
    if (isPending) {
      throw new ContractRejection(
          state.describeTitle(title)
              + " has the pending correction "
              + receipt.correction()
              + " for "
              + state.getName(holderId)
              + "; cancel that first");
    }
    state.putReceipt(title, receipt.withCorrection(name, holderId));
  }

  /**
   * Rejects a settlement unless the buyer names the correction that the warehouse has requested.
   */
  static void requireAcknowledgement(Request request, Title.OfReceipt title, Receipt receipt) {
    if (receipt.correction().isEmpty()
        || (request.arguments().isPresent("despite_correction")
            && request
                .arguments()
                .getIdentifier("despite_correction")
                .equals(receipt.correction()))) {
      return;
    }
    throw new ContractRejection(
        "the warehouse has asked to "
            + findMarkedCorrection(request.state(), title, receipt)
                .map(CorrectionOperations::describeEffect)
                .orElse("correct")
            + " "
            + request.state().describeTitle(title)
            + "; to buy it all the same, give the argument despite_correction="
            + receipt.correction());
  }

  static void approveCorrection(Request request) {
    GrainState state = request.state();
    Party holder = request.requireOwner();
    int warehouseId = request.arguments().getOrganizationId("warehouse");
    Correction correction =
        closeCorrection(request, warehouseId, holder.memberId(), ConsentStatus.APPROVED);
    requireCustomer(request, warehouseId, holder, correction);
    var title = new Title.OfReceipt(warehouseId, correction.serial());
    Receipt receipt =
        getCorrectableReceipt(
            state, title, holder, request.arguments().getIdentifier("correction"), correction);
    state.putReceipt(title, receipt.withStatus(TitleStatus.VOIDED), correction.reason());
    Correction.Replacement replacement = correction.replacement();
    if (replacement != null) {
      state.createReceipt(
          new Title.OfReceipt(warehouseId, replacement.serial()),
          Receipt.ofParents(
              replacement.goods(),
              replacement.quantity(),
              replacement.holder(),
              List.of(title.serial())),
          "");
      if (replacement.goods().site().equals(receipt.goods().site())
          && replacement.goods().commodity().equals(receipt.goods().commodity())) {
        state.addStock(warehouseId, receipt.goods(), replacement.quantity() - receipt.quantity());
        return;
      }
      state.addStock(warehouseId, replacement.goods(), replacement.quantity());
    }
    state.addStock(warehouseId, receipt.goods(), -receipt.quantity());
  }

  /** Rejects unless {@code holder} can approve {@code correction} for the receipt as it is now. */
  static Receipt getCorrectableReceipt(
      GrainState state, Title.OfReceipt title, Party holder, String name, Correction correction) {
    Receipt receipt = state.getReceipt(title);
    state.requireLiveHolder(title, receipt.holding(), holder);
    state.requireQuantity(title, receipt, correction.quantity());
    // The replacement has no mark, so it would hide the marked request.
    if (isSuperseded(state, title, receipt, holder.memberId(), name)) {
      throw new ContractRejection(
          receipt.correction().isEmpty()
              ? state.describeRecord("correction", title.warehouseId(), name)
                  + " is superseded by a later request"
              : state.describeTitle(title)
                  + " is marked with correction "
                  + receipt.correction()
                  + (receipt.correctionHolderId() == 0
                      ? ""
                      : " for " + state.getName(receipt.correctionHolderId()))
                  + ", not with "
                  + name
                  + " for "
                  + state.getName(holder.memberId()));
    }
    if (correction.replacement() != null) {
      var newTitle = new Title.OfReceipt(title.warehouseId(), correction.replacement().serial());
      state.requireAbsent(newTitle.buildKey(), () -> state.describeTitle(newTitle));
    }
    return receipt;
  }

  /** A request from before contract version 4 has left no mark, and any later one supersedes it. */
  static boolean isSuperseded(
      GrainState state, Title.OfReceipt title, Receipt receipt, int holderId, String name) {
    return (!receipt.correction().isEmpty() || receipt.correctionHolderId() != 0)
        && !isMarked(state, title, receipt, holderId, name);
  }

  static void cancelCorrection(Request request) {
    int warehouseId = request.arguments().getOrganizationId("warehouse");
    int holderId = request.arguments().getOrganizationId("holder");
    Optional<Party> holder =
        Roles.requireIssuerOrOwner(request.context(), warehouseId, Roles.WAREHOUSE, holderId);
    GrainState state = request.state();
    String name = request.arguments().getIdentifier("correction");
    String key = GrainKeys.buildCorrectionKey(warehouseId, holderId, name);
    Correction correction = state.findRecord(key, Correction::decode).orElse(null);
    // A holder that could remove the mark could hide the request from a buyer.
    if (correction != null && holder.isEmpty()) {
      var title = new Title.OfReceipt(warehouseId, correction.serial());
      Receipt receipt = state.getReceipt(title);
      if (receipt.holding().status() == TitleStatus.LIVE
          && isMarked(state, title, receipt, holderId, name)) {
        state.putReceipt(title, receipt.withCorrection("", holderId));
        request.context().put(key, correction.withStatus(ConsentStatus.CANCELLED).encode());
        return;
      }
    }
    Correction closed = closeCorrection(request, warehouseId, holderId, ConsentStatus.CANCELLED);
    holder.ifPresent(party -> requireCustomer(request, warehouseId, party, closed));
  }

  private static void requireCustomer(
      Request request, int warehouseId, Party holder, Correction correction) {
    String name = request.arguments().getIdentifier("correction");
    request
        .state()
        .requireCustomer(
            holder,
            correction.customer(),
            () -> request.state().describeRecord("correction", warehouseId, name));
  }

  /** Returns whether the mark names the request {@code name} to member {@code holderId}. */
  private static boolean isMarked(
      GrainState state, Title.OfReceipt title, Receipt receipt, int holderId, String name) {
    if (!receipt.correction().equals(name)) {
      return false;
    }
    // A mark of contract version 4 names no member, and requests to several can share its name.
    return receipt.correctionHolderId() == 0
        ? holderId == receipt.holding().holderId() || !isMarkPendingForHolder(state, title, receipt)
        : holderId == receipt.correctionHolderId();
  }

  private static boolean isMarkPendingForHolder(
      GrainState state, Title.OfReceipt title, Receipt receipt) {
    return getMarkHolderId(receipt) == receipt.holding().holderId()
        && findMarkedCorrection(state, title, receipt)
            .filter(correction -> correction.status() == ConsentStatus.REQUESTED)
            .isPresent();
  }

  /** Returns nothing for a mark of contract version 4 whose receipt has changed its holder. */
  private static Optional<Correction> findMarkedCorrection(
      GrainState state, Title.OfReceipt title, Receipt receipt) {
    return receipt.correction().isEmpty()
        ? Optional.empty()
        : state
            .findRecord(
                GrainKeys.buildCorrectionKey(
                    title.warehouseId(), getMarkHolderId(receipt), receipt.correction()),
                Correction::decode)
            .filter(correction -> correction.serial() == title.serial());
  }

  private static int getMarkHolderId(Receipt receipt) {
    return receipt.correctionHolderId() == 0
        ? receipt.holding().holderId()
        : receipt.correctionHolderId();
  }

  private static String describeEffect(Correction correction) {
    Correction.Replacement replacement = correction.replacement();
    return replacement == null
        ? "void"
        : "substitute "
            + Weights.formatWeight(replacement.quantity())
            + " of "
            + TradeOperations.describeGoods(replacement.goods())
            + " for";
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
            arguments.isPresent("commodity") ? arguments.getCommodity() : old.commodity(),
            arguments.getGradeOrDefault(old.grade()),
            state.getSite(warehouseId, site).unit());
    boolean keepsQuantity = !arguments.isPresent("quantity") && goods.unit() == old.unit();
    return new Correction.Replacement(
        title.serial(),
        goods,
        keepsQuantity ? receipt.quantity() : arguments.getWeight("quantity", goods),
        parseNewHolder(arguments, receipt.holding().getHolder()));
  }

  /** A customer's ID means nothing at another member, so it never follows to a new holder. */
  private static Party parseNewHolder(GrainArguments arguments, Party holder) {
    if (arguments.isPresent("new_holder")) {
      return arguments.getParty("new_holder", "new_customer");
    }
    return arguments.isPresent("new_customer")
        ? new Party(holder.memberId(), arguments.getCustomer("new_customer"))
        : holder;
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

  static <T> T getPendingRequest(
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

package org.wuhollow.grain;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.wuhollow.grain.model.CreditTerms;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Shipment;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.WeightUnit;
import org.wuhollow.grain.model.Weights;

/**
 * A receipt or a bill of lading, as far as a letter of credit is concerned.
 *
 * @param holdingWriter stores the document with another holding
 */
record TitleDocument(Goods goods, long quantity, Holding holding, Consumer<Holding> holdingWriter) {

  static TitleDocument load(GrainState state, Title title) {
    return switch (title) {
      case Title.OfReceipt receiptTitle -> {
        Receipt receipt = state.getReceipt(receiptTitle);
        yield new TitleDocument(
            receipt.goods(),
            receipt.quantity(),
            receipt.holding(),
            holding -> state.putReceipt(receiptTitle, receipt.withHolding(holding)));
      }
      case Title.OfShipment shipmentTitle -> {
        Shipment shipment = state.getShipment(shipmentTitle);
        yield new TitleDocument(
            shipment.goods(),
            shipment.quantity(),
            shipment.holding(),
            holding -> state.putShipment(shipmentTitle, shipment.withHolding(holding)));
      }
    };
  }

  void putHolding(Holding newHolding) {
    holdingWriter.accept(newHolding);
  }

  List<String> findDiscrepancies(CreditTerms terms) {
    List<String> discrepancies = new ArrayList<>();
    if (!goods.commodity().equals(terms.commodity())) {
      discrepancies.add(
          "commodity is " + goods.commodity().getName() + ", not " + terms.commodity().getName());
    }
    // Converting rounded kilograms to the finer pounds would round twice, and can overflow.
    WeightUnit unit = goods.unit() == terms.unit() ? terms.unit() : WeightUnit.KG;
    long weight = Weights.convertUnit(quantity, goods.unit(), unit);
    long expectedWeight = Weights.convertUnit(terms.quantity(), terms.unit(), unit);
    if (!Weights.isWithinTolerance(weight, expectedWeight, terms.toleranceBasisPoints())) {
      discrepancies.add(
          "quantity is %s %s, not within %s%% of %s"
              .formatted(
                  Weights.formatWeight(weight),
                  GrainState.formatConstant(unit),
                  Weights.formatPercentage(terms.toleranceBasisPoints()),
                  Weights.formatWeight(expectedWeight)));
    }
    return discrepancies;
  }
}

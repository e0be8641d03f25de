package org.wuhollow.grain;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Ruling;

/** Writes the records of a loan. */
record LoanJson(RecordJson writer) {
  void writeParties(LoanId id) {
    writer.writeOrganization("bank", id.bankId());
    writer.json().putText("loan", id.name());
    writer.writeOrganization("borrower", id.borrowerId());
  }

  void writeStatus(LoanId id, String status) {
    writeParties(id);
    writer.json().putNonEmptyText("status", status);
  }

  /** With an empty {@code status}, omits the fields that depend on it. */
  void writeTerms(LoanId id, LoanTerms terms, String status) {
    JsonObject json = writer.json();
    writeStatus(id, status);
    json.putNonEmptyText("customer", terms.customer());
    SecretReader reader = writer.names().getSecretReader(id.getBorrower(terms));
    writeAmount("principal", terms, reader, terms.principal().amount());
    json.putText("currency", terms.principal().currency());
    writeAmount("repayment", terms, reader, terms.computeRepayment());
    // The terms of version 1 record no repayment.
    writeAmount(
        "repaid",
        terms,
        reader,
        status.equals("repaid") ? terms.computeRepayment() : terms.servicing().repaid());
    boolean isOpen = status.equals("open");
    if (!status.isEmpty()) {
      writeAmount(
          "outstanding",
          terms,
          reader,
          isOpen ? terms.computeOutstanding() : SecretAmount.ofPublic(0));
    }
    json.putTime("maturity", terms.maturityMs());
    // A request of an earlier version gets its periods at the opening.
    if (terms.protection() != null || isOpen) {
      json.putTime("grace_end", terms.computeGraceEndMs());
      json.putTime("dispute_end", terms.computeDisputeEndMs());
    }
    if (terms.getProtectionInForce().arbiterId() != 0) {
      writer.writeOrganization("arbiter", terms.getProtectionInForce().arbiterId());
    }
    json.putFlag("unprotected", isOpen && terms.protection() == null);
    json.putText("account", terms.account());
    writeCollateral(terms.collateral(), isOpen ? terms : null, reader);
    if ((isOpen || status.isEmpty()) && !terms.amendment().collateral().isEmpty()) {
      writer.writeOptional(
          "amendment",
          terms.amendment(),
          (item, amendment) -> {
            item.json().putNumber("number", amendment.number(), 0);
            new LoanJson(item).writeCollateral(amendment.collateral(), null, reader);
          });
    }
  }

  /** Omits a text that no call of dispute_loan can have stored. */
  void writeReason(byte[] disputeValue) {
    if (disputeValue.length <= GrainArguments.MAX_TEXT_BYTES) {
      writer.json().putNonEmptyText("reason", new String(disputeValue, UTF_8));
    }
  }

  void writeRuling(Ruling ruling) {
    if (ruling.decision() != null) {
      writer.json().putConstant("decision", ruling.decision());
    }
    writer
        .json()
        .putObjects(
            "votes",
            ruling.votes(),
            (vote, item) -> {
              item.putText("member", writer.names().getName(vote.voterId()));
              item.putConstant("decision", vote.decision());
            });
  }

  /**
   * With {@code openTerms}, also writes the payment that frees each receipt and those before it.
   */
  private void writeCollateral(
      List<LoanTerms.Collateral> items, @Nullable LoanTerms openTerms, SecretReader reader) {
    writer
        .json()
        .putObjects(
            "receipts",
            items,
            (collateral, json) -> {
              var item = new RecordJson(writer.names(), json);
              item.writeTitle(collateral.title());
              if (collateral.goods() == null) {
                json.putWeight("quantity", collateral.quantity());
              } else {
                item.writeGoods(collateral.goods(), collateral.quantity());
              }
              if (collateral.share() != 0) {
                json.putWeight("share", collateral.share());
              }
              if (openTerms != null) {
                new LoanJson(item)
                    .writeAmount(
                        "release_amount",
                        openTerms,
                        reader,
                        openTerms.computeReleaseAmount(items.indexOf(collateral) + 1));
              }
            });
  }

  private void writeAmount(
      String field, LoanTerms terms, SecretReader reader, SecretAmount amount) {
    writer.writeAmount(field, terms.principal().currency(), reader.findAmount(amount));
  }
}

package org.wuhollow.audit.grain;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Proposal;
import org.wuhollow.audit.format.Result;
import org.wuhollow.audit.validate.AppliedChange;
import org.wuhollow.audit.validate.Transaction;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;

/** Checks that a recorded operation changes exactly as many records of each type as it must. */
final class ExpectedChanges {
  /** The types of the records that the benchmark's form of each function changes, in key order. */
  private static final Map<String, String> CHANGED_TYPES =
      Map.of(
          "transfer_receipt", "receipt",
          "offer_trade", "receipt",
          "settle_trade", "account, account, receipt",
          "split_receipt", "receipt, receipt, receipt",
          "pledge_receipt", "receipt",
          "release_pledge", "receipt",
          "issue_receipt", "balance, lot, receipt",
          "redeem_receipt", "balance, receipt",
          "adjust_stock", "balance");

  private final ContractDefinition contract;
  private final boolean isVersionOneCode;

  ExpectedChanges(ContractDefinition contract) {
    this.contract = contract;
    isVersionOneCode = GrainVersions.isVersionOne(contract);
  }

  Optional<String> findDifference(Transaction transaction, List<AppliedChange> changes) {
    Proposal proposal = transaction.proposal();
    if (proposal.contractId() != contract.getId()
        || proposal.functionId() >= contract.getFunctionsCount()) {
      return Optional.empty();
    }
    FunctionDefinition function = contract.getFunctions(proposal.functionId());
    String expectedTypes = findExpectedTypes(function, transaction);
    String changedTypes = formatChangedTypes(changes);
    // The first change of a receipt of contract version 1 also moves its memo to a key of its own.
    String comparedTypes =
        function.getName().equals("issue_receipt")
            ? changedTypes
            : changedTypes.replace("memo, ", "");
    return expectedTypes == null || expectedTypes.equals(comparedTypes)
        ? Optional.empty()
        : Optional.of("it changed [%s] instead of [%s]".formatted(changedTypes, expectedTypes));
  }

  private String formatChangedTypes(List<AppliedChange> changes) {
    var changedTypes = new StringJoiner(", ");
    for (AppliedChange change : changes) {
      if (change.contractId() == contract.getId()) {
        String key = new String(change.key(), UTF_8);
        changedTypes.add(key.substring(0, Math.max(0, key.indexOf('/'))));
      }
    }
    return changedTypes.toString();
  }

  private @Nullable String findExpectedTypes(FunctionDefinition function, Transaction transaction) {
    Result result = transaction.result();
    // Version 1 of the contract had no memo and adjustment keys.
    if (result == null || result.contractVersion() == 1 || isVersionOneCode) {
      return CHANGED_TYPES.get(function.getName());
    }
    if (function.getName().equals("settle_trade") && !result.secrets().payments().isEmpty()) {
      return result.secrets().payments().size() == 1
          ? "account-debit, account, receipt"
          : "account-debit, account-debit, account, account, receipt";
    }
    if (function.getName().equals("adjust_stock")) {
      return "adjustment, balance";
    }
    boolean writesMemo =
        function.getName().equals("issue_receipt")
            && !transaction.proposal().findArgument(function, "memo").orElse("").isEmpty();
    return writesMemo ? "balance, lot, memo, receipt" : CHANGED_TYPES.get(function.getName());
  }
}

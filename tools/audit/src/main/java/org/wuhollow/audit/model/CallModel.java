package org.wuhollow.audit.model;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.validate.AppliedChange;
import org.wuhollow.audit.validate.Transaction;

/** What the calls of a client history must do, under one configuration. Thread-safe. */
public interface CallModel {
  /** Stands in an answer for an amount that the caller can read, but the audit cannot. */
  String UNKNOWN_AMOUNT = "confidential";

  /**
   * The records that a query reads.
   *
   * @param formatter gives the answer, or null if the contract must reject the query; it does not
   *     read the state, and may run on any thread
   */
  record Answer(int recordCount, Supplier<@Nullable ObjectNode> formatter) {}

  /**
   * Reads the records that a query needs from the current state.
   *
   * @param callerId the ID of the caller's organization
   * @param arguments all of them, in parameter order
   * @throws BadDataException if the model does not cover the function or the arguments
   */
  Answer prepareAnswer(int callerId, String function, List<String> arguments);

  /** Returns the shorter answers that the contract's size limit can leave of {@code answer}. */
  List<ObjectNode> listSizeLimitedPages(@Nullable JsonNode answer);

  /** Describes how a valid transaction's changes differ from those that its function must make. */
  Optional<String> findPartialApplication(Transaction transaction, List<AppliedChange> changes);
}

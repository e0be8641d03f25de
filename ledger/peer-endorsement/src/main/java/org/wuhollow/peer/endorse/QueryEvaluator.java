package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.reference.ReferenceChecker;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.QueryOutcome;
import org.wuhollow.protocol.QueryResponse;
import org.wuhollow.protocol.SignedQuery;

/** Answers authenticated queries from one snapshot. Thread-safe. */
public final class QueryEvaluator {
  private static final int MAX_RESPONSE_BYTES = 16 << 20;

  /** The SDK repeats a query with this code, but fails one that is {@code OVERLOADED}. */
  private static final QueryOutcome DEFERRED =
      QueryOutcome.newBuilder()
          .setFailure(
              Failure.newBuilder()
                  .setCode(Failure.Code.UNAVAILABLE)
                  .setMessage("the results of the client's other queries fill its session"))
          .build();

  private final Authenticator authenticator;
  private final FunctionRunner runner;
  private final ReferenceChecker references;

  public QueryEvaluator(
      Authenticator authenticator, FunctionRunner runner, ReferenceChecker references) {
    this.references = references;
    this.authenticator = authenticator;
    this.runner = runner;
  }

  public QueryResponse evaluateQueries(
      LedgerSnapshot snapshot,
      int connectionOrganizationId,
      List<SignedQuery> queries,
      long deadlineNanos) {
    QueryResponse.Builder response = QueryResponse.newBuilder();
    long responseBytes = 0;
    IntFunction<ByteString> values =
        runner.scheduleTasks(
            queries.size(),
            index -> {
              RequestFailure.checkDeadline(deadlineNanos);
              return evaluateQuery(snapshot, connectionOrganizationId, queries.get(index));
            },
            deadlineNanos);
    for (int index = 0; index < queries.size(); index++) {
      try {
        ByteString value = values.apply(index);
        responseBytes += value.size();
        response.addOutcomesBuilder().setValue(value);
      } catch (RequestFailure e) {
        responseBytes += e.getFailure().getSerializedSize();
        response.addOutcomesBuilder().setFailure(e.getFailure());
      }
      if (responseBytes > MAX_RESPONSE_BYTES) {
        response.removeOutcomes(response.getOutcomesCount() - 1);
        break;
      }
    }
    return response.mergeFrom(deferQueries(queries.size() - response.getOutcomesCount())).build();
  }

  /** Returns a response that makes the client repeat {@code queryCount} queries. */
  public static QueryResponse deferQueries(int queryCount) {
    return QueryResponse.newBuilder()
        .addAllOutcomes(Collections.nCopies(queryCount, DEFERRED))
        .build();
  }

  private ByteString evaluateQuery(
      LedgerSnapshot snapshot, int connectionOrganizationId, SignedQuery signed) {
    NetworkConfiguration configuration = snapshot.getConfiguration();
    Proposal query = FunctionRunner.decodeProposal(signed.getQuery(), configuration);
    Authenticator.checkConnection(query, connectionOrganizationId, configuration);
    Credential creator = authenticator.authenticateReader(snapshot, query, signed.getSignature());
    if (query.isReferenceCall()) {
      RequestFailure.throwIfPresent(references.checkReference(query, snapshot.getHeight()));
      return ByteString.EMPTY;
    }
    var requests = new ApprovalRequests(runner.getMemberSecrets().keyring(), snapshot);
    var controls =
        new MemberControls(null, ApprovalFunctions.findQuery(query, requests, references));
    byte[] value = CallEnvironment.runQuery(runner, snapshot, query, creator, controls);
    if (value.length > MAX_RESPONSE_BYTES) {
      throw new RequestFailure(
          Failure.Code.REJECTED,
          "the answer has " + value.length + " bytes; the limit is " + MAX_RESPONSE_BYTES);
    }
    return UnsafeByteOperations.unsafeWrap(value);
  }
}

package org.wuhollow.gateway.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.reader.BlockSummary;
import org.wuhollow.client.reader.BlockView;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.ReferenceStatus;
import org.wuhollow.client.reader.TransactionContent;
import org.wuhollow.client.reader.TransactionView;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.gateway.access.Caller;
import org.wuhollow.gateway.http.ConcurrencyLimit;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Parameters;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;

/** Blocks, transactions and their statuses. */
final class LedgerRoutes {
  private static final int MAX_TRANSACTION_ROWS = 1_000;
  private static final Pattern TRANSACTION_ID = Pattern.compile("[0-9a-fA-F]{64}");

  private final LedgerClient client;
  private final LedgerReader reader;

  /** A decoded block can take tens of megabytes. */
  private final ConcurrencyLimit blockLimit =
      new ConcurrencyLimit("block reads", 8, Duration.ofSeconds(10));

  /** Replays after a caller's crash come in bursts for the same block. */
  private volatile @Nullable BlockView lastBlock;

  LedgerRoutes(LedgerClient client, LedgerReader reader) {
    this.client = client;
    this.reader = reader;
  }

  ObjectNode listBlocks(Context context, Caller caller) {
    Parameters parameters = Parameters.parse(context, "from_height", "limit");
    int limit =
        parameters.findInteger("limit", 1, LedgerReader.MAX_BLOCK_LIMIT).orElse(20L).intValue();
    long maxHeight =
        parameters.findInteger("from_height", 1, CallHeaders.MAX_HEIGHT).orElse(Long.MAX_VALUE);
    List<BlockSummary> summaries =
        blockLimit.callWithPermit(() -> reader.listBlocks(maxHeight, limit));
    long nextHeight = summaries.isEmpty() ? 0 : summaries.getLast().height() - 1;
    ObjectNode json = Json.createObject();
    ArrayNode blocks = json.putArray("blocks");
    summaries.forEach(summary -> blocks.add(LedgerDocuments.describeBlock(summary)));
    return nextHeight == 0 ? json : json.put("next_height", Long.toString(nextHeight));
  }

  ObjectNode getBlock(Context context, Caller caller) {
    Parameters parameters = Parameters.parse(context, "from_index", "limit", "only");
    long fromIndex = parameters.findInteger("from_index", 0, Integer.MAX_VALUE).orElse(0L);
    long limit = parameters.findInteger("limit", 1, MAX_TRANSACTION_ROWS).orElse(100L);
    Optional<String> only = parameters.findText("only");
    if (only.isPresent() && !only.get().equals("invalid")) {
      throw Problem.ofInvalidRequest("only is '" + only.get() + "', but must be 'invalid'");
    }
    BlockView block =
        fetchBlock(
            Parameters.parseInteger(
                "height", context.pathParam("height"), 1, CallHeaders.MAX_HEIGHT));
    ObjectNode json = LedgerDocuments.describeBlock(block.summary());
    ArrayNode transactions = json.putArray("transactions");
    for (TransactionView transaction : block.transactions()) {
      if (transaction.index() >= fromIndex
          && (only.isEmpty() || transaction.flag() != ValidityFlag.VALID)) {
        if (transactions.size() == limit) {
          return json.put("next_index", transaction.index());
        }
        transactions.add(LedgerDocuments.describeTransaction(transaction));
      }
    }
    return json;
  }

  ObjectNode getTransaction(Context context, Caller caller) {
    Parameters.parse(context);
    Hash id = parseTransactionId(context);
    return blockLimit
        .callWithPermit(() -> reader.findTransaction(id))
        .map(LedgerDocuments::describeTransaction)
        .orElseThrow(
            () ->
                new Problem(
                    ProblemCode.NOT_FOUND, "no committed block holds transaction " + id.toHex()));
  }

  ObjectNode getStatus(Context context, Caller caller) {
    long expiryHeight =
        Parameters.parse(context, "expiry_height")
            .findInteger("expiry_height", 0, CallHeaders.MAX_HEIGHT)
            .orElse(0L);
    TransactionStatus status = client.getStatus(parseTransactionId(context), expiryHeight).join();
    ObjectNode json = Json.createObject().put("state", Json.formatConstant(status.getState()));
    return status.getState() == TransactionStatus.State.DECIDED
        ? json.put("flag", status.getFlag().name())
            .put("height", Long.toString(status.getHeight()))
            .put("index", status.getIndex())
        : json;
  }

  ObjectNode getReference(Context context, Caller caller) {
    String key =
        Parameters.parse(context, "key")
            .findText("key")
            .orElseThrow(() -> Problem.ofInvalidRequest("query parameter 'key' is required"));
    ReferenceStatus status =
        reader.getReferenceStatus(
            key, Math.max(CallHeaders.getMinHeight(context), client.getHeight()));
    return status
        .commit()
        .map(
            commit ->
                LedgerDocuments.describePosition(
                    commit.transactionId(), commit.height(), commit.index()))
        .orElseThrow(
            () ->
                new Problem(ProblemCode.NOT_FOUND, "no valid transaction has the key '" + key + "'")
                    .addExtension("height", status.height()));
  }

  /** Returns the content of a transaction that is known to be valid. */
  TransactionContent fetchContent(long height, int index) {
    return findBlock(height)
        .flatMap(block -> block.transactions().get(index).content())
        .orElseThrow(
            () ->
                new Problem(
                    ProblemCode.UNAVAILABLE,
                    "the peer has not reached block " + height + " yet; try again"));
  }

  private BlockView fetchBlock(long height) {
    return findBlock(height)
        .orElseThrow(
            () -> new Problem(ProblemCode.NOT_FOUND, "block " + height + " is not committed yet"));
  }

  private Optional<BlockView> findBlock(long height) {
    return blockLimit.callWithPermit(
        () -> {
          BlockView block = lastBlock;
          if (block == null || block.summary().height() != height) {
            block = reader.findBlock(height).orElse(null);
            lastBlock = block;
          }
          return Optional.ofNullable(block);
        });
  }

  private static Hash parseTransactionId(Context context) {
    String text = context.pathParam("id");
    if (!TRANSACTION_ID.matcher(text).matches()) {
      throw Problem.ofInvalidRequest("a transaction ID has 64 hexadecimal digits");
    }
    return Hash.fromBytes(ByteString.fromHex(text));
  }
}

package org.wuhollow.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.TransactionHandle;
import org.wuhollow.client.reader.BlockSummary;
import org.wuhollow.client.reader.BlockView;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.ProofVerifier;
import org.wuhollow.client.reader.TransactionView;
import org.wuhollow.client.reader.VerifiedProof;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.gateway.access.Caller;
import org.wuhollow.gateway.http.ConcurrencyLimit;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Parameters;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.gateway.http.Request;
import org.wuhollow.gateway.http.Response;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;

/** Blocks, transactions and their statuses. */
final class LedgerRoutes {
  private static final int MAX_TRANSACTION_ROWS = 1_000;
  private static final int MAX_PAGE_BYTES = 2 << 20;
  private static final Pattern TRANSACTION_ID = Pattern.compile("[0-9a-fA-F]{64}");

  private final LedgerClient client;
  private final LedgerReader reader;

  /** A permit covers a block of tens of megabytes, until the response is encoded. */
  private final ConcurrencyLimit blockLimit =
      ConcurrencyLimit.createForHeap("block reads", 8, 128 << 20, Duration.ofSeconds(10));

  /** A block has the secrets that were revealed to one identity. */
  private record RevealedBlock(ClientIdentity identity, BlockView view) {}

  /** Consecutive requests page through one block. */
  private volatile @Nullable RevealedBlock lastBlock;

  LedgerRoutes(LedgerClient client, LedgerReader reader) {
    this.client = client;
    this.reader = reader;
  }

  ObjectNode listBlocks(Request request, Caller caller) {
    Parameters parameters = Parameters.parse(request, "from_height", "limit");
    int limit =
        parameters.findInteger("limit", 1, LedgerReader.MAX_BLOCK_LIMIT).orElse(20L).intValue();
    long maxHeight =
        parameters.findInteger("from_height", 1, CallOptions.MAX_HEIGHT).orElse(Long.MAX_VALUE);
    List<BlockSummary> summaries =
        blockLimit.callWithPermit(
            () -> reader.withIdentity(caller.identity()).listBlocks(maxHeight, limit));
    long nextHeight = summaries.isEmpty() ? 0 : summaries.getLast().height() - 1;
    ObjectNode json = Json.createObject();
    ArrayNode blocks = json.putArray("blocks");
    summaries.forEach(summary -> blocks.add(LedgerDocuments.describeBlock(summary)));
    return nextHeight == 0 ? json : json.put("next_height", Long.toString(nextHeight));
  }

  Response getBlock(Request request, Caller caller) {
    Parameters parameters = Parameters.parse(request, "from_index", "limit", "only");
    long fromIndex = parameters.findInteger("from_index", 0, Integer.MAX_VALUE).orElse(0L);
    long limit = parameters.findInteger("limit", 1, MAX_TRANSACTION_ROWS).orElse(100L);
    Optional<String> only = parameters.findText("only");
    if (only.isPresent() && !only.get().equals("invalid")) {
      throw Problem.ofInvalidRequest("only is '" + only.get() + "', but must be 'invalid'");
    }
    long height =
        Parameters.parseInteger(
            "height", request.getPathParameter("height"), 1, CallOptions.MAX_HEIGHT);
    return respondFromBlock(
        caller, height, block -> describePage(block, (int) fromIndex, limit, only.isPresent()));
  }

  private ObjectNode describePage(
      BlockView block, int fromIndex, long limit, boolean isOnlyInvalid) {
    ObjectNode json = LedgerDocuments.describeBlock(block.summary());
    ArrayNode transactions = json.putArray("transactions");
    long pageBytes = 0;
    for (int index = fromIndex; index < block.transactions().size(); index++) {
      TransactionView transaction = block.transactions().get(index);
      if (!isOnlyInvalid || transaction.flag() != ValidityFlag.VALID) {
        if (transactions.size() == limit || pageBytes >= MAX_PAGE_BYTES) {
          return json.put("next_index", index);
        }
        byte[] encoded = Json.encode(LedgerDocuments.describeTransaction(transaction));
        pageBytes += encoded.length;
        transactions.addRawValue(new RawValue(new String(encoded, UTF_8)));
      }
    }
    return json;
  }

  Response getTransaction(Request request, Caller caller) {
    Parameters.parse(request);
    Hash id = parseTransactionId(request);
    long height = client.getHeight();
    TransactionStatus status =
        reader
            .findVerdict(id)
            .orElseThrow(
                () ->
                    new Problem(
                            ProblemCode.NOT_FOUND,
                            "no committed block holds transaction "
                                + id.toHex()
                                + ", up to height "
                                + height)
                        .addExtension("height", height));
    return respondFromBlock(
        caller,
        status.getHeight(),
        block -> LedgerDocuments.describeTransaction(block.transactions().get(status.getIndex())));
  }

  ObjectNode exportProof(Request request, Caller caller) {
    Set<String> names = Parameters.parse(request, "disclose").getSet("disclose");
    Hash id = parseTransactionId(request);
    Duration timeout = CallOptions.parse(request).getTimeout(LedgerReader.DEFAULT_TIMEOUT);
    byte[] file =
        blockLimit.callWithPermit(
            () ->
                reader.withIdentity(caller.identity()).exportTransactionProof(id, names, timeout));
    var claim =
        (VerifiedProof.ValidTransaction)
            ProofVerifier.verifyProof(file, reader.getGenesisHash()).claim();
    return Json.createObject()
        .put("proof_base64", file)
        .putPOJO("disclosures", claim.disclosures());
  }

  ObjectNode getStatus(Request request, Caller caller) {
    long expiryHeight =
        Parameters.parse(request, "expiry_height")
            .findInteger("expiry_height", 0, CallOptions.MAX_HEIGHT)
            .orElse(0L);
    String text = request.getPathParameter("id");
    TransactionStatus status =
        TransactionHandle.isHandleText(text)
            ? client.getStatus(parseHandle(text)).join()
            : client.getStatus(parseTransactionId(request), expiryHeight).join();
    ObjectNode json = Json.createObject().put("state", Json.formatConstant(status.getState()));
    return status.getState() == TransactionStatus.State.DECIDED
        ? json.put("flag", status.getFlag().name())
            .put("height", Long.toString(status.getHeight()))
            .put("index", status.getIndex())
        : json;
  }

  Response getReference(Request request, Caller caller) {
    String key = Parameters.parseIdempotencyKey(request);
    long height = client.getHeight();
    return client
        .findOutcome(caller.identity(), key)
        .join()
        .map(outcome -> OutcomeResponses.describeOutcome(key, outcome))
        .orElseThrow(
            () ->
                new Problem(
                        ProblemCode.NOT_FOUND,
                        "the key '"
                            + key
                            + "' has no outcome so far; a pending request can still commit")
                    .addExtension("height", height));
  }

  private Response respondFromBlock(
      Caller caller, long height, Function<BlockView, ObjectNode> describer) {
    return blockLimit.callWithPermit(
        () -> {
          RevealedBlock block = lastBlock;
          if (block == null
              || block.view().summary().height() != height
              || !block.identity().equals(caller.identity())) {
            BlockView view =
                reader
                    .withIdentity(caller.identity())
                    .findBlock(height)
                    .orElseThrow(
                        () ->
                            new Problem(
                                ProblemCode.NOT_FOUND,
                                "block " + height + " is not committed yet"));
            block = new RevealedBlock(caller.identity(), view);
            lastBlock = block;
          }
          return Response.ofJson(describer.apply(block.view()));
        });
  }

  private static Hash parseTransactionId(Request request) {
    String text = request.getPathParameter("id");
    if (!TRANSACTION_ID.matcher(text).matches()) {
      throw Problem.ofInvalidRequest("a transaction ID has 64 hexadecimal digits");
    }
    return Hash.fromBytes(ByteString.fromHex(text));
  }

  private static TransactionHandle parseHandle(String text) {
    try {
      return TransactionHandle.parse(text);
    } catch (IllegalArgumentException e) {
      throw Problem.ofInvalidRequest(String.valueOf(e.getMessage()));
    }
  }
}

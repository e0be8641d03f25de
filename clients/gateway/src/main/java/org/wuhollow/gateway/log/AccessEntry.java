package org.wuhollow.gateway.log;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Ascii;
import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.wuhollow.gateway.access.Caller;
import org.wuhollow.gateway.http.Request;
import org.wuhollow.gateway.http.Response;
import org.wuhollow.gateway.oidc.BearerListener;

/**
 * One request, or one item of a batch. It holds no query, argument or message, since those can
 * state confidential amounts. Its setters precede its first line, after which only the log reads
 * it.
 */
public final class AccessEntry implements BearerListener {
  /** The status of a submission's line, which precedes the response. */
  static final int NO_STATUS = 0;

  private static final int MAX_TEXT_LENGTH = 256;

  private final long startTimeMs = System.currentTimeMillis();
  private final String client;
  private final String method;
  private final String path;
  private final int itemIndex;
  private @Nullable String tokenId;
  private @Nullable String user;
  private @Nullable Caller caller;

  private AccessEntry(String client, String method, String path, int itemIndex) {
    this.client = client;
    this.method = method;
    this.path = Ascii.truncate(path, MAX_TEXT_LENGTH, "...");
    this.itemIndex = itemIndex;
  }

  public static AccessEntry ofRequest(Request request) {
    return new AccessEntry(request.getClientAddress(), request.getMethod(), request.getPath(), -1);
  }

  /** The entry has the method and the path that the item would have as a request. */
  public static AccessEntry ofItem(
      Request batch, int itemIndex, String contract, String function, boolean isQuery) {
    return new AccessEntry(
        batch.getClientAddress(),
        isQuery ? "GET" : "POST",
        "/v1/contracts/" + contract + (isQuery ? "/queries/" : "/transactions/") + function,
        itemIndex);
  }

  @Override
  public void recordBearer(String tokenId, @Nullable String user) {
    this.tokenId = tokenId;
    this.user = user;
  }

  public void setCaller(Caller caller) {
    this.caller = caller;
    recordBearer(caller.tokenId(), caller.user());
  }

  boolean hasCaller() {
    return caller != null;
  }

  void writeJson(JsonGenerator json, long endTimeMs, int status, Response.Summary summary)
      throws IOException {
    json.writeStartObject();
    json.writeStringField("time", Instant.ofEpochMilli(endTimeMs).toString());
    writeText(json, "client", client);
    writeText(json, "user", user);
    if (caller != null) {
      writeText(json, "identity", caller.identity().name());
    }
    writeText(json, "token_id", tokenId);
    writeText(json, "method", method);
    writeText(json, "path", path);
    if (itemIndex >= 0) {
      json.writeNumberField("batch_item", itemIndex);
    }
    if (status == NO_STATUS) {
      json.writeBooleanField("submitted", true);
    } else {
      json.writeNumberField("status", status);
    }
    writeText(json, "code", summary.code());
    writeText(json, "idempotency_key", summary.idempotencyKey());
    writeText(json, "transaction_id", summary.transactionId());
    json.writeNumberField("duration_ms", endTimeMs - startTimeMs);
    json.writeEndObject();
    json.writeRaw('\n');
  }

  private static void writeText(JsonGenerator json, String name, @Nullable String text)
      throws IOException {
    if (text != null) {
      json.writeStringField(name, text);
    }
  }
}

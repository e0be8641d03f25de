package org.wuhollow.gateway.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.client.LedgerException;

/** Ends a request with a problem details document (RFC 9457). */
public final class Problem extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final Logger LOGGER = LoggerFactory.getLogger(Problem.class);

  private final int status;
  private final ProblemCode code;
  private final LinkedHashMap<String, String> extensions = new LinkedHashMap<>();
  private final HashMap<String, String> headers =
      new HashMap<>(Response.createHeaders("application/problem+json"));

  public Problem(ProblemCode code, String detail) {
    this(code.getStatus(), code, detail);
  }

  /** For a status that is more specific than that of {@code code}. */
  public Problem(int status, ProblemCode code, String detail) {
    // Overload creates these at a high rate, and nobody reads their stacks.
    super(detail, null, false, false);
    this.status = status;
    this.code = code;
    switch (code) {
      case UNAUTHENTICATED -> headers.put("www-authenticate", "Bearer realm=\"wuhollow\"");
      case CONFLICT, OVERLOADED, UNAVAILABLE -> headers.put("retry-after", "1");
      default -> {}
    }
  }

  public static Problem ofShutdown() {
    return new Problem(ProblemCode.UNAVAILABLE, "the gateway is stopping");
  }

  public static Problem ofInvalidRequest(String detail) {
    return new Problem(ProblemCode.INVALID_REQUEST, detail);
  }

  /** Logs an unexpected {@code failure}, whose message the caller does not get. */
  public static Problem fromFailure(Throwable failure) {
    return switch (failure) {
      case Problem problem -> problem;
      case LedgerException e -> {
        Problem problem =
            new Problem(ProblemCode.fromErrorCode(e.getCode()), String.valueOf(e.getMessage()));
        yield e.getHeight() == 0 ? problem : problem.addExtension("height", e.getHeight());
      }
      case CompletionException e when e.getCause() instanceof RuntimeException cause ->
          fromFailure(cause);
      default -> {
        LOGGER.error("A request failed", failure);
        yield new Problem(ProblemCode.INTERNAL_ERROR, "the gateway's log names the cause");
      }
    };
  }

  /** Adds a member, whose value is written as a string. */
  public Problem addExtension(String name, Object value) {
    extensions.put(name, value.toString());
    return this;
  }

  Problem addHeader(String lowercaseName, String value) {
    headers.put(lowercaseName, value);
    return this;
  }

  public ProblemCode getCode() {
    return code;
  }

  public ObjectNode toJson() {
    ObjectNode json =
        Json.createObject()
            .put("type", "about:blank")
            .put("title", getTitle())
            .put("status", status)
            .put("code", Json.formatConstant(code))
            .put("detail", getMessage());
    extensions.forEach(json::put);
    return json;
  }

  public Response toResponse() {
    return toResponse(toJson());
  }

  /** {@code document} is {@link #toJson} with further members. */
  public Response toResponse(ObjectNode document) {
    return new Response(status, headers, UnsafeByteOperations.unsafeWrap(Json.encode(document)))
        .withSummaryOf(document);
  }

  /** Netty has the reason phrases from before RFC 9110. */
  private String getTitle() {
    return switch (status) {
      case 413 -> "Content Too Large";
      case 414 -> "URI Too Long";
      case 422 -> "Unprocessable Content";
      default -> HttpResponseStatus.valueOf(status).reasonPhrase();
    };
  }
}

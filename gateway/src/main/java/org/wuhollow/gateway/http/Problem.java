package org.wuhollow.gateway.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.http.HttpStatus;
import java.util.LinkedHashMap;
import org.wuhollow.client.LedgerException;

/** Ends a request with a problem details document (RFC 9457). */
public final class Problem extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ProblemCode code;
  private final LinkedHashMap<String, String> extensions = new LinkedHashMap<>();

  public Problem(ProblemCode code, String detail) {
    // Overload creates these at a high rate, and nobody reads their stacks.
    super(detail, null, false, false);
    this.code = code;
  }

  public static Problem ofInvalidRequest(String detail) {
    return new Problem(ProblemCode.INVALID_REQUEST, detail);
  }

  public static Problem fromLedgerException(LedgerException exception) {
    Problem problem =
        new Problem(
            ProblemCode.fromErrorCode(exception.getCode()), String.valueOf(exception.getMessage()));
    return exception.getHeight() == 0
        ? problem
        : problem.addExtension("height", exception.getHeight());
  }

  /** Adds a member, whose value is written as a string. */
  public Problem addExtension(String name, Object value) {
    extensions.put(name, value.toString());
    return this;
  }

  public ProblemCode getCode() {
    return code;
  }

  public ObjectNode toJson() {
    return toJson(code.getStatus());
  }

  ObjectNode toJson(int status) {
    ObjectNode json =
        Json.createObject()
            .put("type", "about:blank")
            .put("title", HttpStatus.forStatus(status).getMessage())
            .put("status", status)
            .put("code", Json.formatConstant(code))
            .put("detail", getMessage());
    extensions.forEach(json::put);
    return json;
  }
}

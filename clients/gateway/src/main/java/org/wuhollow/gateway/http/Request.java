package org.wuhollow.gateway.http;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The head of a request, in either version of HTTP. */
public final class Request {
  private final String method;
  private final String path;
  private final @Nullable String query;
  private final Function<String, List<? extends CharSequence>> headerLookup;
  private Map<String, String> pathParameters = Map.of();

  /** {@code headerLookup} returns all values of a lowercase header name. */
  public Request(
      String method, String target, Function<String, List<? extends CharSequence>> headerLookup) {
    String originForm =
        target.startsWith("/") ? target : target.replaceFirst("(?i)^https?://[^/?]*/?", "/");
    int queryIndex = originForm.indexOf('?');
    this.method = method;
    this.path = queryIndex < 0 ? originForm : originForm.substring(0, queryIndex);
    this.query = queryIndex < 0 ? null : originForm.substring(queryIndex + 1);
    this.headerLookup = headerLookup;
  }

  public String getMethod() {
    return method;
  }

  public boolean isHead() {
    return method.equals("HEAD");
  }

  /** Still percent-encoded, as is the query. */
  public String getPath() {
    return path;
  }

  public @Nullable String getQuery() {
    return query;
  }

  /** Refuses a repeated header, since an intermediary might act on the other value. */
  public @Nullable String findHeader(String lowercaseName) {
    List<? extends CharSequence> values = headerLookup.apply(lowercaseName);
    if (values.size() > 1) {
      throw Problem.ofInvalidRequest("the header '" + lowercaseName + "' appears more than once");
    }
    return values.isEmpty() ? null : values.getFirst().toString();
  }

  public String getPathParameter(String name) {
    return Objects.requireNonNull(pathParameters.get(name), name);
  }

  void setPathParameters(Map<String, String> pathParameters) {
    this.pathParameters = pathParameters;
  }
}

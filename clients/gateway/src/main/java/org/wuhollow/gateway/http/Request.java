package org.wuhollow.gateway.http;

import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The head of a request, in either version of HTTP. */
public final class Request {
  private final String method;
  private final String path;
  private final @Nullable String query;
  private final Function<String, List<? extends CharSequence>> headerLookup;
  private Map<String, String> pathParameters = Map.of();
  private InetAddress sourceAddress = InetAddress.getLoopbackAddress();
  private InetAddress clientAddress = sourceAddress;
  private Consumer<Response> responseListener = _ -> {};
  private SubmissionListener submissionListener = SubmissionListener.NONE;
  private volatile Duration tokenWait = Duration.ZERO;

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

  public List<String> listHeaders(String lowercaseName) {
    return headerLookup.apply(lowercaseName).stream().map(CharSequence::toString).toList();
  }

  /** Returns the other end of the connection. */
  public InetAddress getSourceAddress() {
    return sourceAddress;
  }

  public void setSourceAddress(InetAddress address) {
    sourceAddress = address;
    clientAddress = address;
  }

  /** Returns the source, or the client that a trusted proxy has named. */
  public String getClientAddress() {
    return clientAddress.getHostAddress();
  }

  void setClientAddress(InetAddress address) {
    clientAddress = address;
  }

  /** The listener gets the response, or the head of a stream, also after a disconnect. */
  public void setResponseListener(Consumer<Response> listener) {
    responseListener = listener;
  }

  public void setSubmissionListener(SubmissionListener listener) {
    submissionListener = listener;
  }

  public SubmissionListener getSubmissionListener() {
    return submissionListener;
  }

  public void setTokenWait(Duration wait) {
    tokenWait = wait;
  }

  public Duration getTokenWait() {
    return tokenWait;
  }

  public void reportResponse(Response response) {
    responseListener.accept(response);
  }

  public String getPathParameter(String name) {
    return Objects.requireNonNull(pathParameters.get(name), name);
  }

  void setPathParameters(Map<String, String> pathParameters) {
    this.pathParameters = pathParameters;
  }
}

package org.wuhollow.gateway.http;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Selects the endpoint of a request, and answers for all other methods as RFC 9110 specifies. */
public final class Router implements Endpoint {
  private static final Set<String> KNOWN_METHODS =
      Set.of("GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS", "TRACE");

  private record Route(String method, List<String> segments, Endpoint endpoint) {}

  private final List<Route> routes = new ArrayList<>();

  /**
   * A path has one method, GET or POST, and GET also serves HEAD. A segment of {@code pattern} in
   * braces names a path parameter.
   */
  public void addRoute(String method, String pattern, Endpoint endpoint) {
    routes.add(new Route(method, List.of(pattern.split("/", -1)), endpoint));
  }

  @Override
  public Admission admitRequest(Request request) {
    String method = request.getMethod();
    String path = request.getPath();
    if (!KNOWN_METHODS.contains(method)) {
      throw new Problem(ProblemCode.NOT_IMPLEMENTED, "no operation has the method " + method);
    }
    if (method.equals("OPTIONS") && path.equals("*")) {
      return answerOtherMethod(request, "GET, HEAD, POST, OPTIONS");
    }
    boolean hasTrailingSlash = path.length() > 1 && path.endsWith("/");
    String[] segments =
        path.substring(0, path.length() - (hasTrailingSlash ? 1 : 0)).split("/", -1);
    for (Route route : routes) {
      if (matchesPattern(route.segments(), segments)) {
        if (!route.method().equals(request.isHead() ? "GET" : method)) {
          return answerOtherMethod(
              request, route.method().equals("GET") ? "GET, HEAD, OPTIONS" : "POST, OPTIONS");
        }
        request.setPathParameters(extractParameters(route.segments(), segments));
        Admission admission = route.endpoint().admitRequest(request);
        checkIfMatch(request, route);
        return applyIfNoneMatch(request, route, admission);
      }
    }
    throw createProblem(ProblemCode.NOT_FOUND, request);
  }

  /** No resource has an entity tag, and only that of a GET route has a representation. */
  private static void checkIfMatch(Request request, Route route) {
    String condition = request.findHeader("if-match");
    if (condition != null && !(condition.equals("*") && route.method().equals("GET"))) {
      throw new Problem(
          412,
          ProblemCode.INVALID_REQUEST,
          "If-Match is '" + condition + "', but the resource has no entity tag");
    }
  }

  private static Admission applyIfNoneMatch(Request request, Route route, Admission admission) {
    return route.method().equals("GET") && "*".equals(request.findHeader("if-none-match"))
        ? admission.withAction(
            (body, responder) ->
                admission.action().handleBody(body, new NotModifiedResponder(responder)))
        : admission;
  }

  private static Admission answerOtherMethod(Request request, String allowedMethods) {
    Response response =
        request.getMethod().equals("OPTIONS")
            ? new Response(200, Map.of(), ByteString.EMPTY)
            : createProblem(ProblemCode.METHOD_NOT_ALLOWED, request).toResponse();
    return Admission.ofResponse(response.withHeader("allow", allowedMethods));
  }

  private static boolean matchesPattern(List<String> pattern, String[] segments) {
    if (pattern.size() != segments.length) {
      return false;
    }
    for (int index = 0; index < segments.length; index++) {
      if (!pattern.get(index).startsWith("{") && !pattern.get(index).equals(segments[index])) {
        return false;
      }
    }
    return true;
  }

  private static Map<String, String> extractParameters(List<String> pattern, String[] segments) {
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < segments.length; index++) {
      String name = pattern.get(index);
      if (name.startsWith("{")) {
        parameters.put(
            name.substring(1, name.length() - 1), Parameters.decodeComponent(segments[index]));
      }
    }
    return parameters;
  }

  /** Omits the method, because HEAD must get the Content-Length that GET would. */
  private static Problem createProblem(ProblemCode code, Request request) {
    return new Problem(
        code,
        "no operation has this method and the path "
            + request.getPath()
            + "; /openapi.json lists them");
  }
}

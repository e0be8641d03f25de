package org.wuhollow.gateway.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletionException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.client.LedgerException;

/** Answers every failure, of the routes and of the HTTP server, with problem details. */
public final class ProblemResponses {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProblemResponses.class);
  private static final String MEDIA_TYPE = "application/problem+json";

  private ProblemResponses() {}

  public static void registerHandlers(RoutesConfig routes) {
    routes.exception(Exception.class, (e, context) -> sendProblem(context, toProblem(e)));
    routes.exception(
        HttpResponseException.class,
        (e, context) ->
            sendProblem(
                context,
                new Problem(
                    ProblemCode.fromStatus(e.getStatus()),
                    "%s %s is not an operation; /openapi.json lists them"
                        .formatted(context.method(), context.path()))));
  }

  /** Handles a request that Jetty refuses before routing, such as one with oversized headers. */
  public static boolean handleProtocolError(Request request, Response response, Callback callback) {
    int status = response.getStatus();
    Problem problem =
        new Problem(
            ProblemCode.fromStatus(status),
            String.valueOf(request.getAttribute(ErrorHandler.ERROR_MESSAGE)));
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, MEDIA_TYPE);
    response.write(true, ByteBuffer.wrap(Json.encode(problem.toJson(status))), callback);
    return true;
  }

  public static Problem toProblem(Throwable failure) {
    return switch (failure) {
      case Problem problem -> problem;
      case LedgerException e -> Problem.fromLedgerException(e);
      case CompletionException e when e.getCause() instanceof RuntimeException cause ->
          toProblem(cause);
      default -> {
        LOGGER.error("A request failed", failure);
        yield new Problem(ProblemCode.INTERNAL_ERROR, "the gateway's log names the cause");
      }
    };
  }

  private static void sendProblem(Context context, Problem problem) {
    switch (problem.getCode()) {
      case UNAUTHENTICATED -> context.header("WWW-Authenticate", "Bearer");
      case OVERLOADED, UNAVAILABLE -> context.header("Retry-After", "1");
      default -> {}
    }
    context
        .status(problem.getCode().getStatus())
        .contentType(MEDIA_TYPE)
        .result(Json.encode(problem.toJson()));
  }
}

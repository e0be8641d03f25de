package org.wuhollow.gateway.api;

import java.time.Duration;
import java.util.function.BiFunction;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Query;
import org.wuhollow.gateway.access.Authenticator;
import org.wuhollow.gateway.access.Caller;
import org.wuhollow.gateway.http.Endpoint;
import org.wuhollow.gateway.http.Request;
import org.wuhollow.gateway.http.Router;
import org.wuhollow.gateway.log.AccessEntry;
import org.wuhollow.gateway.log.AccessLog;

/** Adds the routes that need a token, and logs their requests. */
record TokenRouter(Router router, Authenticator authenticator, AccessLog log) {
  void addRoute(
      String method, String pattern, BiFunction<Request, Caller, Endpoint.Admission> route) {
    router.addRoute(
        method, pattern, request -> admitRequest(request, route, /* needsPeer= */ true));
  }

  /** Adds a route that must also answer while no peer can tell whether the token is revoked. */
  void addStatusRoute(String pattern, BiFunction<Request, Caller, Endpoint.Admission> route) {
    router.addRoute(
        "GET", pattern, request -> admitRequest(request, route, /* needsPeer= */ false));
  }

  private Endpoint.Admission admitRequest(
      Request request, BiFunction<Request, Caller, Endpoint.Admission> route, boolean needsPeer) {
    AccessEntry entry = log.trackRequest(request);
    Caller caller =
        authenticator.identifyCaller(
            Authenticator.parseToken(request.findHeader("authorization")), entry);
    entry.setCaller(caller);
    authenticator.checkToken(caller);
    Endpoint.Admission admission = route.apply(request, caller);
    // The sender decides how long after the headers the body arrives.
    return admission.withAction(
        (body, exchange) -> {
          if (authenticator.hasRecentAnswer(caller)) {
            authenticator.checkToken(caller);
            admission.action().handleBody(body, exchange);
            return;
          }
          Duration timeout =
              CallOptions.parse(request)
                  .getTimeout(
                      request.getMethod().equals("POST")
                          ? Operation.DEFAULT_TIMEOUT
                          : Query.DEFAULT_TIMEOUT);
          BlockingCalls.startCall(
              responder -> {
                request.setTokenWait(authenticator.checkTokenAtPeers(caller, timeout, needsPeer));
                admission.action().handleBody(body, responder);
              },
              exchange);
        });
  }
}

package org.wuhollow.gateway.api;

import java.util.function.BiFunction;
import org.wuhollow.gateway.access.Authenticator;
import org.wuhollow.gateway.access.Caller;
import org.wuhollow.gateway.http.Endpoint;
import org.wuhollow.gateway.http.Request;
import org.wuhollow.gateway.http.Router;

/** Adds the routes that need a token. */
record TokenRouter(Router router, Authenticator authenticator) {
  void addRoute(
      String method, String pattern, BiFunction<Request, Caller, Endpoint.Admission> route) {
    router.addRoute(
        method,
        pattern,
        request -> {
          Caller caller = authenticator.authenticateCaller(request.findHeader("authorization"));
          Endpoint.Admission admission = route.apply(request, caller);
          // The sender decides how long after the headers the body arrives.
          return admission.withAction(
              (body, responder) -> {
                authenticator.checkToken(caller);
                admission.action().handleBody(body, responder);
              });
        });
  }
}

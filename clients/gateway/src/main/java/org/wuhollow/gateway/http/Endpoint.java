package org.wuhollow.gateway.http;

import java.util.function.Consumer;

/** Serves one method of one path. It runs on an event loop, so it must not wait for the network. */
public interface Endpoint {
  /** What to do once the body has arrived. An exception becomes a problem response. */
  interface Action {
    void handleBody(byte[] body, Responder responder);
  }

  /**
   * A request that may send a body of up to {@code maxBodyBytes}.
   *
   * @param isPublic whether it needs no token, in which case it runs without waiting for a body
   */
  record Admission(int maxBodyBytes, Action action, boolean isPublic) {
    /** Tolerates the empty object that some clients send. */
    private static final int MAX_IGNORED_BODY_BYTES = 2;

    public Admission(int maxBodyBytes, Action action) {
      this(maxBodyBytes, action, false);
    }

    public Admission withAction(Action otherAction) {
      return new Admission(maxBodyBytes, otherAction, isPublic);
    }

    public Admission asPublic() {
      return new Admission(maxBodyBytes, action, true);
    }

    public static Admission withoutBody(Consumer<Responder> action) {
      return new Admission(MAX_IGNORED_BODY_BYTES, (_, responder) -> action.accept(responder));
    }

    public static Admission ofResponse(Response response) {
      return withoutBody(responder -> responder.sendResponse(response)).asPublic();
    }
  }

  /** Throws {@link Problem} to refuse the request before any of its body is buffered. */
  Admission admitRequest(Request request);
}

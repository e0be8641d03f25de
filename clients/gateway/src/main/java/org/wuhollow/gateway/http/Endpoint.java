package org.wuhollow.gateway.http;

import java.util.function.Consumer;

/** Serves one method of one path. It runs on an event loop, so it must not wait for the network. */
public interface Endpoint {
  /** What to do once the body has arrived. An exception becomes a problem response. */
  interface Action {
    void handleBody(byte[] body, Responder responder);
  }

  /** What a request holds until its response. Only a private one waits for its body. */
  enum Access {
    PRIVATE,
    /** Needs no token, and so can take only a part of the request memory. */
    PUBLIC,
    /** Needs no token, and its response exists already. Like a refusal, it reserves no memory. */
    IMMEDIATE
  }

  /** A request that may send a body of up to {@code maxBodyBytes}. */
  record Admission(int maxBodyBytes, Action action, Access access) {
    /** Tolerates the empty object that some clients send. */
    private static final int MAX_IGNORED_BODY_BYTES = 2;

    public Admission(int maxBodyBytes, Action action) {
      this(maxBodyBytes, action, Access.PRIVATE);
    }

    public Admission withAction(Action otherAction) {
      return new Admission(maxBodyBytes, otherAction, access);
    }

    public Admission asPublic() {
      return new Admission(maxBodyBytes, action, Access.PUBLIC);
    }

    public static Admission withoutBody(Consumer<Responder> action) {
      return new Admission(MAX_IGNORED_BODY_BYTES, (_, responder) -> action.accept(responder));
    }

    public static Admission ofResponse(Response response) {
      return new Admission(
          MAX_IGNORED_BODY_BYTES,
          (_, responder) -> responder.sendResponse(response),
          Access.IMMEDIATE);
    }
  }

  /** Throws {@link Problem} to refuse the request before any of its body is buffered. */
  Admission admitRequest(Request request);
}

package org.wuhollow.gateway.http;

import com.google.protobuf.ByteString;

/** Answers a GET with {@code If-None-Match: *}: 304 if the resource exists, and else its error. */
final class NotModifiedResponder extends ReplacingResponder {
  NotModifiedResponder(Responder delegate) {
    super(delegate);
  }

  @Override
  public void sendResponse(Response response) {
    super.sendResponse(
        response.status() == 200
            ? new Response(304, response.headers(), ByteString.EMPTY)
            : response);
  }

  @Override
  public void startStream(String contentType) {
    sendResponse(Response.ofText(contentType, ""));
  }
}

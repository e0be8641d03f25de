package org.wuhollow.gateway.http;

/** Learns of each transaction of a request before it leaves for ordering. It must not block. */
@FunctionalInterface
public interface SubmissionListener {
  SubmissionListener NONE = (_, _) -> {};

  void recordSubmission(String idempotencyKey, String transactionId);
}

package org.wuhollow.client.internal;

import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A random reference, and how often it was submitted. While that is once, no other call can have a
 * transaction under it, so a rejection needs no record on the ledger.
 */
public final class GeneratedReference {
  private final String text = UUID.randomUUID().toString();
  private final AtomicInteger submissionCount = new AtomicInteger();

  public String getText() {
    return text;
  }

  public void recordSubmission() {
    submissionCount.incrementAndGet();
  }

  public boolean isSubmittedOnce() {
    return submissionCount.get() == 1;
  }
}

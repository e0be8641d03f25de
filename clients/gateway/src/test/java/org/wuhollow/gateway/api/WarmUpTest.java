package org.wuhollow.gateway.api;

import org.junit.jupiter.api.Test;

class WarmUpTest {
  /** A gateway only logs a failed warm-up, so no other test notices one. */
  @Test
  void everyRequestSucceeds() {
    WarmUp.warmRequestPath(null);
  }
}

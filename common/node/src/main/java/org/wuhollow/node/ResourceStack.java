package org.wuhollow.node;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.slf4j.LoggerFactory;

/** Resources that close in the reverse order of their creation. Thread-safe and reusable. */
public final class ResourceStack implements AutoCloseable {
  private final Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();

  public void push(AutoCloseable resource) {
    resources.push(resource);
  }

  /** Logs a failure instead of throwing it, so that the remaining resources still close. */
  @Override
  public void close() {
    for (AutoCloseable resource = resources.poll(); resource != null; resource = resources.poll()) {
      try {
        resource.close();
      } catch (Exception e) {
        LoggerFactory.getLogger(ResourceStack.class).warn("Cannot close {}", resource, e);
      }
    }
  }
}

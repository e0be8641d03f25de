package org.wuhollow.chaos;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The first distinct broken promises of a run. Thread-safe. */
final class Violations {
  private static final int MAX_MESSAGES = 50;

  private final Set<String> messages = new LinkedHashSet<>();
  private final Consumer<String> progress;

  Violations(Consumer<String> progress) {
    this.progress = progress;
  }

  synchronized void add(String message) {
    if (messages.size() < MAX_MESSAGES && messages.add(message)) {
      progress.accept("VIOLATION " + message);
    }
  }

  synchronized List<String> listMessages() {
    return List.copyOf(messages);
  }
}

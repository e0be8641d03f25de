package org.wuhollow.client.reader;

import java.util.function.Consumer;

/** A public property by which filters select events. An event has any number of values of each. */
enum EventAttribute {
  CONTRACT,
  FUNCTION,
  /** A contract and a function of the same operation. */
  CALL,
  ORGANIZATION,
  KEY,
  EVENT_NAME,
  /**
   * A member's name, and also a member's name with one of its customers. See {@link PartyFinder}.
   */
  PARTY;

  /** Joins the two parts of a {@code CALL} or {@code PARTY}. No first part has a slash. */
  static String joinNames(String first, String second) {
    return first + "/" + second;
  }

  void forEachValue(TransactionContent content, Consumer<String> consumer) {
    switch (this) {
      case CONTRACT -> content.operations().forEach(call -> consumer.accept(call.contract()));
      case FUNCTION -> content.operations().forEach(call -> consumer.accept(call.function()));
      case CALL ->
          content
              .operations()
              .forEach(call -> consumer.accept(joinNames(call.contract(), call.function())));
      case ORGANIZATION -> consumer.accept(content.organization());
      case KEY -> content.changes().forEach(change -> consumer.accept(change.key()));
      case EVENT_NAME -> content.events().forEach(event -> consumer.accept(event.name()));
      case PARTY -> throw new IllegalStateException("parties depend on more than the content");
    }
  }
}

package org.wuhollow.cli.command;

import org.wuhollow.client.reader.TransactionContent;

/** The text form of a transaction. */
final class TransactionText {
  private TransactionText() {}

  /** Returns one line. The arguments are JSON, so that their text cannot add lines. */
  static String formatCall(TransactionContent content) {
    return "%s (%s) %s.%s %s"
        .formatted(
            content.organization(),
            content.identity(),
            content.contract(),
            content.function(),
            Output.JSON.valueToTree(content.arguments()));
  }
}

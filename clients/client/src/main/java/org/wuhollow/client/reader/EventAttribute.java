package org.wuhollow.client.reader;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.reader.TransactionContent.KeyChange;
import org.wuhollow.contract.RecordType;

/** A public property by which filters select events. An event has any number of values of each. */
enum EventAttribute {
  CONTRACT,
  FUNCTION,
  /** A contract and a function of the same operation. */
  CALL,
  ORGANIZATION,
  KEY,
  EVENT_NAME,
  /** A member's name, and also a member's name with one of its customers. */
  PARTY;

  /** Its payload is the JSON string {@code "MEMBER/CUSTOMER"} of a customer that it concerns. */
  private static final String CUSTOMER_EVENT = "customer";

  private static final Pattern CUSTOMER_PAYLOAD = Pattern.compile("\"([^/\"]+)/([^/\"]+)\"");

  /** Joins the two parts of a {@code CALL} or {@code PARTY}. No first part has a slash. */
  static String joinNames(String first, String second) {
    return first + "/" + second;
  }

  void forEachValue(TransactionContent content, RecordDecoders records, Consumer<String> consumer) {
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
      case PARTY ->
          forEachParty(
              content,
              records,
              (member, customer) -> {
                consumer.accept(member);
                if (customer != null) {
                  consumer.accept(joinNames(member, customer));
                }
              });
    }
  }

  private static void forEachParty(
      TransactionContent content,
      RecordDecoders records,
      BiConsumer<String, @Nullable String> consumer) {
    consumer.accept(content.organization(), null);
    for (TransactionContent.ContractEvent event : content.events()) {
      if (event.name().equals(CUSTOMER_EVENT)) {
        Matcher matcher = CUSTOMER_PAYLOAD.matcher(event.payload().toStringUtf8());
        if (matcher.matches()) {
          consumer.accept(matcher.group(1), matcher.group(2));
        }
      }
    }
    for (KeyChange change : content.changes()) {
      String json = change.record();
      if (json != null) {
        records
            .findLayout(change.contract(), change.key())
            .ifPresent(
                layout ->
                    layout
                        .readFields(json)
                        .ifPresent(values -> forEachMember(layout, values, consumer)));
      }
    }
  }

  private static void forEachMember(
      RecordLayout layout,
      List<@Nullable String> values,
      BiConsumer<String, @Nullable String> consumer) {
    List<RecordType.Field> fields = layout.getType().fields();
    for (int index = 0; index < fields.size(); index++) {
      String member = values.get(index);
      if (member != null && fields.get(index).type() == RecordType.FieldType.MEMBER) {
        String customerPath = fields.get(index).customerPath();
        consumer.accept(
            member, customerPath.isEmpty() ? null : values.get(layout.getFieldIndex(customerPath)));
      }
    }
  }
}

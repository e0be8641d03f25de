package org.wuhollow.grain.model;

import java.util.HexFormat;
import java.util.List;

/**
 * The hash of a file that stays outside the ledger.
 *
 * @param sha256 64 hexadecimal digits in lower case
 * @param authorId the member that attached it
 */
public record Document(String name, String sha256, int authorId) {
  /** The most that one call attaches. */
  public static final int MAX_COUNT = 8;

  private static final int HASH_BYTES = 32;
  private static final int MAX_NAME_LENGTH = 32;

  /** Writes nothing for an empty list, so it must be the record's last field, or have a flag. */
  static void writeTrailingList(List<Document> documents, ValueWriter writer) {
    if (!documents.isEmpty()) {
      writer.writeList(
          documents,
          document -> {
            writer.writeText(document.name);
            writer.writeBytes(HexFormat.of().parseHex(document.sha256));
            writer.writeNumber(document.authorId);
          });
    }
  }

  static List<Document> readTrailingList(ValueReader reader) {
    List<Document> documents =
        reader.hasMoreFields() ? reader.readList(() -> read(reader)) : List.of();
    // A shipment has its holder's and its shipper's.
    if (documents.size() > 2 * MAX_COUNT) {
      throw new IllegalArgumentException("a grain value has " + documents.size() + " documents");
    }
    return documents;
  }

  private static Document read(ValueReader reader) {
    String name = reader.readText();
    byte[] hash = reader.readBytes();
    if (name.length() > MAX_NAME_LENGTH || hash.length != HASH_BYTES) {
      throw new IllegalArgumentException("a grain value has a malformed document");
    }
    return new Document(name, HexFormat.of().formatHex(hash), reader.readInt());
  }
}

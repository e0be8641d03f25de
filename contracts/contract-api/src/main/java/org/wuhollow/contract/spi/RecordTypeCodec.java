package org.wuhollow.contract.spi;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.wuhollow.contract.RecordType;

/** Carries record types between processes. Both methods throw IllegalArgumentException. */
public final class RecordTypeCodec {
  private interface ItemWriter<T> {
    void writeItem(T item) throws IOException;
  }

  private interface ItemReader<T> {
    T readItem() throws IOException;
  }

  private RecordTypeCodec() {}

  public static byte[] encode(List<RecordType> types) {
    var bytes = new ByteArrayOutputStream();
    try (var output = new DataOutputStream(bytes)) {
      writeList(output, RecordType.checkTypes(types), type -> writeType(output, type));
      // Last, where release 0.4.0 does not read them.
      if (types.stream().anyMatch(type -> !listSubstitutions(type).isEmpty())) {
        for (RecordType type : types) {
          writeList(output, listSubstitutions(type), item -> writeSubstitution(output, item));
        }
      }
    } catch (IOException e) {
      throw new IllegalArgumentException("a text of the record types is too long", e);
    }
    return bytes.toByteArray();
  }

  public static List<RecordType> decode(byte[] encoded) {
    try (var input = new DataInputStream(new ByteArrayInputStream(encoded))) {
      List<RecordType> types = readList(input, () -> readType(input));
      if (input.available() > 0) {
        for (int index = 0; index < types.size(); index++) {
          List<RecordType.Substitution> items = readList(input, () -> readSubstitution(input));
          if (!items.isEmpty()) {
            types.set(index, types.get(index).withSubstitutions(items));
          }
        }
      }
      return RecordType.checkTypes(types);
    } catch (IOException e) {
      throw new IllegalArgumentException("the encoding of the record types is malformed", e);
    }
  }

  private static void writeType(DataOutputStream output, RecordType type) throws IOException {
    output.writeUTF(type.name());
    output.writeUTF(type.keyPrefix());
    writeList(
        output,
        type.fields(),
        field -> {
          output.writeUTF(field.path());
          output.writeUTF(field.type().name());
          output.writeUTF(field.customerPath());
        });
    writeList(output, type.indexes(), index -> writeList(output, index, output::writeUTF));
    writeList(
        output,
        type.sum().stream().toList(),
        sum -> {
          output.writeUTF(sum.field());
          output.writeUTF(sum.postingTable());
        });
    writeList(
        output,
        type.view().stream().toList(),
        view -> {
          output.writeUTF(view.name());
          output.writeUTF(view.joinedType());
          writeList(output, view.joinFields(), output::writeUTF);
        });
  }

  private static RecordType readType(DataInputStream input) throws IOException {
    return new RecordType(
        input.readUTF(),
        input.readUTF(),
        readList(
            input,
            () ->
                new RecordType.Field(
                    input.readUTF(),
                    RecordType.FieldType.valueOf(input.readUTF()),
                    input.readUTF())),
        readList(input, () -> readList(input, input::readUTF)),
        readOptional(input, () -> new RecordType.Sum(input.readUTF(), input.readUTF())),
        readOptional(
            input,
            () ->
                new RecordType.View(
                    input.readUTF(), input.readUTF(), readList(input, input::readUTF))));
  }

  private static List<RecordType.Substitution> listSubstitutions(RecordType type) {
    return type.view().map(RecordType.View::substitutions).orElse(List.of());
  }

  private static void writeSubstitution(DataOutputStream output, RecordType.Substitution item)
      throws IOException {
    output.writeUTF(item.condition().type());
    output.writeUTF(item.condition().path());
    output.writeUTF(item.condition().text());
    output.writeUTF(item.path());
    writeList(output, item.constant().stream().toList(), output::writeUTF);
    writeList(output, item.operandPaths(), output::writeUTF);
  }

  private static RecordType.Substitution readSubstitution(DataInputStream input)
      throws IOException {
    return new RecordType.Substitution(
        new RecordType.Condition(input.readUTF(), input.readUTF(), input.readUTF()),
        input.readUTF(),
        readOptional(input, input::readUTF),
        readList(input, input::readUTF));
  }

  private static <T> void writeList(DataOutputStream output, List<T> items, ItemWriter<T> writer)
      throws IOException {
    output.writeShort(items.size());
    for (T item : items) {
      writer.writeItem(item);
    }
  }

  private static <T> List<T> readList(DataInputStream input, ItemReader<T> reader)
      throws IOException {
    List<T> items = new ArrayList<>();
    for (int count = input.readUnsignedShort(); count > 0; count--) {
      items.add(reader.readItem());
    }
    return items;
  }

  private static <T> Optional<T> readOptional(DataInputStream input, ItemReader<T> reader)
      throws IOException {
    return readList(input, reader).stream().findFirst();
  }
}

package org.wuhollow.contract.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.spi.Change;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;

/** Writes what {@link MessageReader} reads. */
@SuppressWarnings("EnumOrdinal") // Both ends load the same MessageKind class.
public final class MessageWriter {
  static final int NO_CHANGE = 0;
  static final int WRITE = 1;
  static final int DELETE = 2;
  static final int ADD = 3;

  interface Encoder<T> {
    void writeItem(T item) throws IOException;
  }

  private final DataOutputStream output;

  /** {@code output} should be buffered. Each send method writes and flushes one message. */
  public MessageWriter(OutputStream output) {
    this.output = new DataOutputStream(output);
  }

  public void sendOrganizations(OrganizationDirectory organizations) throws IOException {
    output.writeByte(MessageKind.ORGANIZATIONS.ordinal());
    Encoder<Organization> encoder =
        organization -> {
          output.writeInt(organization.id());
          writeText(organization.name());
          writeList(organization.roles(), this::writeText);
        };
    writeList(organizations.listOrganizations(), encoder);
    writeList(organizations.listFormerOrganizations(), encoder);
    writeList(organizations.listSuspendedIds(), output::writeInt);
    output.writeLong(organizations.getMinimumPeriods().graceMs());
    output.writeLong(organizations.getMinimumPeriods().disputeMs());
    output.flush();
  }

  public void sendInvocation(int functionId, Invocation invocation) throws IOException {
    output.writeByte(MessageKind.INVOCATION.ordinal());
    output.writeInt(functionId);
    output.writeInt(invocation.caller().organization().id());
    writeText(invocation.caller().identity());
    writeList(invocation.caller().roles(), this::writeText);
    output.writeInt(invocation.arguments().size());
    for (String argument : invocation.arguments()) {
      writeOptionalText(argument);
    }
    output.writeLong(invocation.timestampMs());
    writeBytes(invocation.transactionId());
    output.writeInt(invocation.maxRangeRows());
    output.flush();
  }

  public void sendRows(List<StateReader.Row> rows) throws IOException {
    writeList(
        rows,
        row -> {
          writeRowVersion(row);
          writeList(row.guards(), output::writeInt);
          writeBytes(row.value());
        });
    output.flush();
  }

  void sendDescriptor(ContractDescriptor descriptor) throws IOException {
    output.writeByte(MessageKind.DESCRIPTOR.ordinal());
    writeText(descriptor.name());
    output.writeInt(descriptor.version());
    writeText(descriptor.policy());
    writeList(
        descriptor.guardRules(),
        rule -> {
          writeText(rule.keyType());
          writeList(rule.organizationSegments(), output::writeInt);
        });
    writeList(
        descriptor.functions(),
        function -> {
          writeText(function.name());
          writeList(function.parameterNames(), this::writeText);
          output.writeBoolean(function.isQuery());
          writeList(function.secretParameterNames(), this::writeText);
          output.writeBoolean(function.allowsSuspended());
          output.writeBoolean(function.allowsConfined());
        });
    output.flush();
  }

  void startMessage(MessageKind kind) throws IOException {
    output.writeByte(kind.ordinal());
  }

  void finishMessage() throws IOException {
    output.flush();
  }

  public void sendText(MessageKind kind, String text) throws IOException {
    output.writeByte(kind.ordinal());
    writeText(text);
    output.flush();
  }

  void sendResult(SimulationResult result) throws IOException {
    output.writeByte(MessageKind.RESULT.ordinal());
    writeList(
        result.keys(),
        access -> {
          writeBytes(access.key());
          output.writeLong(access.readVersion());
          writeChange(access.change());
          writeBounds(access.readBounds());
          writeGuards(access.overridableGuards());
        });
    writeList(
        result.ranges(),
        range -> {
          writeBytes(range.startKey());
          writeBytes(range.endKey());
          output.writeInt(range.rowLimit());
          // A range's hash covers only keys and versions.
          writeList(range.rows(), this::writeRowVersion);
        });
    writeList(
        result.events(),
        event -> {
          writeText(event.name());
          writeBytes(event.payload());
        });
    writeList(result.requiredOrganizations(), output::writeInt);
    writeBytes(result.returnValue());
    output.writeLong(result.timeBounds().notBeforeMs());
    output.writeLong(result.timeBounds().notAfterMs());
    output.flush();
  }

  private void writeBounds(SimulationResult.@Nullable ReadBounds bounds) throws IOException {
    output.writeBoolean(bounds != null);
    if (bounds != null) {
      output.writeLong(bounds.minimum());
      output.writeLong(bounds.maximum());
    }
  }

  private void writeChange(@Nullable Change change) throws IOException {
    switch (change) {
      case null -> output.writeByte(NO_CHANGE);
      case Change.Write write -> {
        output.writeByte(WRITE);
        writeBytes(write.value());
        writeGuards(write.guards());
      }
      case Change.Delete unused -> output.writeByte(DELETE);
      case Change.Add add -> {
        output.writeByte(ADD);
        writeList(
            add.deltas(),
            delta -> {
              output.writeLong(delta.amount());
              output.writeLong(delta.minimum());
              output.writeLong(delta.maximum());
            });
      }
    }
  }

  private void writeGuards(@Nullable List<Integer> guards) throws IOException {
    output.writeBoolean(guards != null);
    if (guards != null) {
      writeList(guards, output::writeInt);
    }
  }

  private void writeRowVersion(StateReader.Row row) throws IOException {
    writeBytes(row.key());
    output.writeLong(row.version());
  }

  void writeInt(int value) throws IOException {
    output.writeInt(value);
  }

  void writeLong(long value) throws IOException {
    output.writeLong(value);
  }

  void writeOptionalText(@Nullable String text) throws IOException {
    output.writeBoolean(text != null);
    if (text != null) {
      writeText(text);
    }
  }

  <T> void writeList(Collection<T> items, Encoder<T> encoder) throws IOException {
    output.writeInt(items.size());
    for (T item : items) {
      encoder.writeItem(item);
    }
  }

  private void writeText(String text) throws IOException {
    writeBytes(text.getBytes(UTF_8));
  }

  void writeBytes(byte[] bytes) throws IOException {
    output.writeInt(bytes.length);
    output.write(bytes);
  }
}

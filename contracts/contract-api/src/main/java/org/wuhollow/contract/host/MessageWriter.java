package org.wuhollow.contract.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.spi.BlockTimeBounds;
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
    void writeItem(T item);
  }

  private final FrameOutput output;
  private @Nullable OrganizationDirectory writtenOrganizations;

  /** Nothing reaches {@code output} before {@link #sendFrame}. */
  public MessageWriter(OutputStream output) {
    this.output = new FrameOutput(output);
  }

  /** The organizations are written only if they differ from those of the last invocation. */
  void writeInvocation(Invocation invocation) {
    OrganizationDirectory organizations = invocation.organizations();
    output.writeBoolean(!organizations.equals(writtenOrganizations));
    if (!organizations.equals(writtenOrganizations)) {
      writeOrganizations(organizations);
      writtenOrganizations = organizations;
    }
    // A report's caller need not be a member at the report's height.
    Organization caller = invocation.caller().organization();
    boolean isMember = organizations.findById(caller.id()).filter(caller::equals).isPresent();
    output.writeBoolean(isMember);
    if (isMember) {
      output.writeInt(caller.id());
    } else {
      writeOrganization(caller);
    }
    writeText(invocation.caller().identity());
    writeList(invocation.caller().roles(), this::writeText);
    output.writeInt(invocation.arguments().size());
    for (String argument : invocation.arguments()) {
      writeOptionalText(argument);
    }
    output.writeLong(invocation.timestampMs());
    writeBytes(invocation.transactionId());
    output.writeInt(invocation.maxRangeRows());
  }

  private void writeOrganizations(OrganizationDirectory organizations) {
    writeList(organizations.listOrganizations(), this::writeOrganization);
    writeList(organizations.listFormerOrganizations(), this::writeOrganization);
    writeList(organizations.listSuspendedIds(), output::writeInt);
    output.writeLong(organizations.getMinimumPeriods().graceMs());
    output.writeLong(organizations.getMinimumPeriods().disputeMs());
    writeList(
        organizations.listCommodities(),
        commodity -> {
          writeText(commodity.name());
          output.writeInt(commodity.poundsPerBushel());
          output.writeInt(commodity.baseMoistureBasisPoints());
          output.writeBoolean(commodity.isRetired());
        });
  }

  private void writeOrganization(Organization organization) {
    output.writeInt(organization.id());
    writeText(organization.name());
    writeList(organization.roles(), this::writeText);
  }

  void writeRows(List<StateReader.Row> rows) {
    writeList(
        rows,
        row -> {
          writeRowVersion(row);
          writeList(row.guards(), output::writeInt);
          writeBytes(row.value());
        });
  }

  void writeDescriptor(ContractDescriptor descriptor) {
    startMessage(MessageKind.DESCRIPTOR);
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
  }

  void startMessage(MessageKind kind) {
    output.writeByte(kind.ordinal());
  }

  public void sendFrame() throws IOException {
    output.sendFrame();
  }

  /** Returns the number of bytes written since the last frame was sent. */
  public int getFrameLength() {
    return output.getLength();
  }

  /** Discards what was written after {@link #getFrameLength} returned {@code length}. */
  void truncateFrame(int length) {
    output.truncate(length);
  }

  public void startBatch(int callCount) {
    startMessage(MessageKind.BATCH);
    output.writeInt(callCount);
  }

  public void writeTextMessage(MessageKind kind, String text) {
    startMessage(kind);
    writeText(text);
  }

  void writeResult(SimulationResult result) {
    writeList(result.keys(), this::writeAccess);
    writeList(result.ranges(), this::writeRange);
    writeList(
        result.events(),
        event -> {
          writeText(event.name());
          writeBytes(event.payload());
        });
    writeList(result.requiredOrganizations(), output::writeInt);
    writeBytes(result.returnValue());
    writeTimeBounds(result.timeBounds());
    writeList(result.observations().lookups(), this::writeAccess);
    writeList(result.observations().emptyRanges(), this::writeRange);
    writeTimeBounds(result.observations().timeBounds());
  }

  private void writeAccess(SimulationResult.KeyAccess access) {
    writeBytes(access.key());
    output.writeLong(access.readVersion());
    writeChange(access.change());
    writeBounds(access.readBounds());
    writeGuards(access.overridableGuards());
  }

  private void writeRange(SimulationResult.RangeRead range) {
    writeBytes(range.startKey());
    writeBytes(range.endKey());
    output.writeInt(range.rowLimit());
    // A range's hash covers only keys and versions.
    writeList(range.rows(), this::writeRowVersion);
  }

  private void writeTimeBounds(BlockTimeBounds bounds) {
    output.writeLong(bounds.notBeforeMs());
    output.writeLong(bounds.notAfterMs());
  }

  private void writeBounds(SimulationResult.@Nullable ReadBounds bounds) {
    output.writeBoolean(bounds != null);
    if (bounds != null) {
      output.writeLong(bounds.minimum());
      output.writeLong(bounds.maximum());
    }
  }

  private void writeChange(@Nullable Change change) {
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

  private void writeGuards(@Nullable List<Integer> guards) {
    output.writeBoolean(guards != null);
    if (guards != null) {
      writeList(guards, output::writeInt);
    }
  }

  private void writeRowVersion(StateReader.Row row) {
    writeBytes(row.key());
    output.writeLong(row.version());
  }

  void writeBoolean(boolean value) {
    output.writeBoolean(value);
  }

  void writeInt(int value) {
    output.writeInt(value);
  }

  void writeLong(long value) {
    output.writeLong(value);
  }

  void writeOptionalText(@Nullable String text) {
    output.writeBoolean(text != null);
    if (text != null) {
      writeText(text);
    }
  }

  <T> void writeList(Collection<T> items, Encoder<T> encoder) {
    output.writeInt(items.size());
    for (T item : items) {
      encoder.writeItem(item);
    }
  }

  void writeText(String text) {
    writeBytes(text.getBytes(UTF_8));
  }

  void writeBytes(byte[] bytes) {
    output.writeInt(bytes.length);
    output.write(bytes);
  }
}

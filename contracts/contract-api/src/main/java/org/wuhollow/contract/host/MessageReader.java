package org.wuhollow.contract.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.StreamCorruptedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.CommodityDefinition;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.MinimumPeriods;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.spi.BlockTimeBounds;
import org.wuhollow.contract.spi.Change;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;

/** Reads messages. A malformed or oversized one throws {@link StreamCorruptedException}. */
public final class MessageReader {
  /** Charged for each item of a list, so that the limit bounds the heap of a decoded message. */
  static final int ITEM_OVERHEAD_BYTES = 64;

  private static final List<MessageKind> KINDS = List.of(MessageKind.values());

  interface Decoder<T> {
    T readItem() throws IOException;
  }

  private final FrameInput input;
  private final long maxMessageBytes;
  private long remainingBytes;
  private long chargedBytes;
  private OrganizationDirectory organizations = new OrganizationDirectory(List.of());

  /** {@code input} should be buffered. {@code maxMessageBytes} also limits each frame. */
  public MessageReader(InputStream input, long maxMessageBytes) {
    this.input = new FrameInput(input, maxMessageBytes);
    this.maxMessageBytes = maxMessageBytes;
  }

  /** Waits for the next frame. All messages of the last one must have been read. */
  public void receiveFrame() throws IOException {
    input.receiveFrame();
  }

  /** Returns a bound on the heap of everything that has been decoded. */
  public long getChargedBytes() {
    return chargedBytes;
  }

  void requireKind(MessageKind expected) throws IOException {
    MessageKind kind = readKind();
    if (kind != expected) {
      throw new StreamCorruptedException("message kind " + kind + " is not " + expected);
    }
  }

  /** Starts the frame's next message. */
  public MessageKind readKind() throws IOException {
    remainingBytes = maxMessageBytes;
    int index = input.readUnsignedByte();
    if (index >= KINDS.size()) {
      throw new StreamCorruptedException("message kind " + index + " is unknown");
    }
    return KINDS.get(index);
  }

  /** The functions' handlers are in the other process, and cannot be invoked. */
  public ContractDescriptor readDescriptor() throws IOException {
    try {
      return readDescriptorFields();
    } catch (IllegalArgumentException e) {
      throw new StreamCorruptedException(e.getMessage());
    }
  }

  private ContractDescriptor readDescriptorFields() throws IOException {
    ContractFunction.Handler handler =
        ignored -> {
          throw new UnsupportedOperationException("the function is in another process");
        };
    return new ContractDescriptor(
        readText(),
        readInt(),
        readText(),
        readList(() -> new GuardRule(readText(), readList(this::readInt))),
        readList(
            () ->
                new ContractFunction(
                    readText(),
                    readList(this::readText),
                    input.readBoolean(),
                    handler,
                    Set.copyOf(readList(this::readText)),
                    input.readBoolean(),
                    input.readBoolean())));
  }

  /** The rows of the result's ranges have no guards or values. */
  SimulationResult readResult() throws IOException {
    return new SimulationResult(
        readList(this::readAccess),
        readList(this::readRange),
        readList(() -> new SimulationResult.Event(readText(), readBytes())),
        readList(this::readInt),
        readBytes(),
        readTimeBounds(),
        new SimulationResult.Observations(
            readList(this::readAccess), readList(this::readRange), readTimeBounds()));
  }

  private SimulationResult.KeyAccess readAccess() throws IOException {
    return new SimulationResult.KeyAccess(
        readBytes(), input.readLong(), readChange(), readBounds(), readGuards());
  }

  private SimulationResult.@Nullable ReadBounds readBounds() throws IOException {
    return input.readBoolean()
        ? new SimulationResult.ReadBounds(input.readLong(), input.readLong())
        : null;
  }

  private BlockTimeBounds readTimeBounds() throws IOException {
    try {
      return new BlockTimeBounds(input.readLong(), input.readLong());
    } catch (IllegalArgumentException e) {
      throw new StreamCorruptedException(e.getMessage());
    }
  }

  int readInt() throws IOException {
    return input.readInt();
  }

  public String readText() throws IOException {
    return new String(readBytes(), UTF_8);
  }

  byte[] readBytes() throws IOException {
    return input.readBytes(readCount(1));
  }

  /** {@code channel} serves the invocation's requests. */
  Invocation readInvocation(CallChannel channel) throws IOException {
    if (input.readBoolean()) {
      organizations = readOrganizations();
    }
    Organization organization =
        input.readBoolean() ? organizations.findById(readInt()).orElseThrow() : readOrganization();
    Caller caller = new Caller(organization, readText(), readRoles());
    List<@Nullable String> arguments = new ArrayList<>();
    for (int count = readItemCount(); count > 0; count--) {
      arguments.add(input.readBoolean() ? readText() : null);
    }
    return new Invocation(
        caller,
        arguments,
        input.readLong(),
        readBytes(),
        organizations,
        readInt(),
        new VaultProxy(channel),
        // Few calls need the proxy.
        (contract, function, namedArguments) ->
            PeerService.CONTRACT_CALLS
                .createProxy(channel)
                .callFunction(contract, function, namedArguments));
  }

  private OrganizationDirectory readOrganizations() throws IOException {
    return new OrganizationDirectory(
        readList(this::readOrganization),
        readList(this::readOrganization),
        readList(this::readInt),
        new MinimumPeriods(input.readLong(), input.readLong()),
        readList(
            () -> new CommodityDefinition(readText(), readInt(), readInt(), input.readBoolean())));
  }

  private Organization readOrganization() throws IOException {
    return new Organization(readInt(), readText(), readRoles());
  }

  List<StateReader.Row> readRows() throws IOException {
    return readList(
        () ->
            new StateReader.Row(
                readBytes(), input.readLong(), List.copyOf(readList(this::readInt)), readBytes()));
  }

  boolean readBoolean() throws IOException {
    return input.readBoolean();
  }

  long readLong() throws IOException {
    return input.readLong();
  }

  Optional<String> readOptionalText() throws IOException {
    return input.readBoolean() ? Optional.of(readText()) : Optional.empty();
  }

  private Set<String> readRoles() throws IOException {
    return Set.copyOf(readList(this::readText));
  }

  private SimulationResult.RangeRead readRange() throws IOException {
    return new SimulationResult.RangeRead(
        readBytes(),
        readBytes(),
        readInt(),
        readList(() -> new StateReader.Row(readBytes(), input.readLong(), List.of(), new byte[0])));
  }

  private @Nullable List<Integer> readGuards() throws IOException {
    return input.readBoolean() ? readList(this::readInt) : null;
  }

  private @Nullable Change readChange() throws IOException {
    int kind = input.readUnsignedByte();
    return switch (kind) {
      case MessageWriter.NO_CHANGE -> null;
      case MessageWriter.WRITE -> new Change.Write(readBytes(), readGuards());
      case MessageWriter.DELETE -> new Change.Delete();
      case MessageWriter.ADD ->
          new Change.Add(
              readList(
                  () -> new Change.Delta(input.readLong(), input.readLong(), input.readLong())));
      default -> throw new StreamCorruptedException("change kind " + kind + " is unknown");
    };
  }

  <T> List<T> readList(Decoder<T> decoder) throws IOException {
    int count = readItemCount();
    List<T> items = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      items.add(decoder.readItem());
    }
    return items;
  }

  int readItemCount() throws IOException {
    return readCount(ITEM_OVERHEAD_BYTES);
  }

  private int readCount(long itemBytes) throws IOException {
    return chargeItems(input.readInt(), itemBytes);
  }

  /** Reads the kind of a node of a tree, and charges the node like an item of a list. */
  int readNodeKind() throws IOException {
    chargeItems(1, ITEM_OVERHEAD_BYTES);
    return input.readInt();
  }

  private int chargeItems(int count, long itemBytes) throws IOException {
    remainingBytes -= count * itemBytes;
    if (count < 0 || remainingBytes < 0) {
      throw FrameInput.createLimitException(maxMessageBytes);
    }
    chargedBytes += count * itemBytes;
    return count;
  }
}

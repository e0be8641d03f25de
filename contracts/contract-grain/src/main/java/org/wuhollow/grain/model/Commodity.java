package org.wuhollow.grain.model;

import java.util.List;
import java.util.regex.Pattern;
import org.wuhollow.contract.CommodityDefinition;

/**
 * A kind of grain, as a record states it. One that the members added is stored with its bushel
 * weight, so that a record can be shown without the network's configuration.
 */
public record Commodity(String name, int poundsPerBushel) {
  private static final List<Commodity> DEFAULTS =
      CommodityDefinition.DEFAULTS.stream().map(Commodity::of).toList();
  private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_-]{0,31}");

  public static final Commodity CORN = DEFAULTS.get(0);
  public static final Commodity SOYBEANS = DEFAULTS.get(1);
  public static final Commodity WHEAT = DEFAULTS.get(2);

  public static Commodity of(CommodityDefinition definition) {
    return new Commodity(definition.name(), definition.poundsPerBushel());
  }

  /** Returns the name that keys and arguments use. */
  public String getName() {
    return name;
  }

  void write(ValueWriter writer) {
    int index = DEFAULTS.indexOf(this);
    writer.writeNumber(index < 0 ? DEFAULTS.size() : index);
    if (index < 0) {
      writer.writeText(name);
      writer.writeNumber(poundsPerBushel);
    }
  }

  static Commodity read(ValueReader reader) {
    int index = reader.readAtMost(DEFAULTS.size());
    if (index < DEFAULTS.size()) {
      return DEFAULTS.get(index);
    }
    var added = new Commodity(reader.readText(), reader.readInt());
    if (added.poundsPerBushel == 0
        || !NAME.matcher(added.name).matches()
        || DEFAULTS.stream().anyMatch(other -> other.name.equals(added.name))) {
      throw new IllegalArgumentException("a grain value has a malformed commodity");
    }
    return added;
  }
}

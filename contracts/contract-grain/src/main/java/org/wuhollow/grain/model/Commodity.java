package org.wuhollow.grain.model;

import java.util.List;
import java.util.Locale;

/** A kind of grain, with its bushel weight and its default base moisture. */
public enum Commodity {
  CORN(56, 1500),
  SOYBEANS(60, 1300),
  WHEAT(60, 1350),
  SORGHUM(56, 1400),
  BARLEY(48, 1450),
  OATS(32, 1400),
  RYE(56, 1400),
  CANOLA(50, 1000),
  RICE(45, 1300);

  static final List<Commodity> VALUES = List.of(values());

  private final int poundsPerBushel;
  private final int baseMoistureBasisPoints;
  private final String lowerCaseName = name().toLowerCase(Locale.ROOT);

  Commodity(int poundsPerBushel, int baseMoistureBasisPoints) {
    this.poundsPerBushel = poundsPerBushel;
    this.baseMoistureBasisPoints = baseMoistureBasisPoints;
  }

  /** Returns the name that keys and arguments use. */
  public String getName() {
    return lowerCaseName;
  }

  public int getPoundsPerBushel() {
    return poundsPerBushel;
  }

  public int getBaseMoistureBasisPoints() {
    return baseMoistureBasisPoints;
  }
}

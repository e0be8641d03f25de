package org.wuhollow.grain.model;

import java.util.List;

/** The unit in which a site weighs. */
public enum WeightUnit {
  LB,
  KG;

  static final List<WeightUnit> VALUES = List.of(values());
}

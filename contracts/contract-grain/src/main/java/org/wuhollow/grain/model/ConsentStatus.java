package org.wuhollow.grain.model;

import java.util.List;

/** The status of a request that another member must approve. Only REQUESTED can change. */
public enum ConsentStatus {
  REQUESTED,
  APPROVED,
  CANCELLED;

  static final List<ConsentStatus> VALUES = List.of(values());
}

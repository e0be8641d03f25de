package org.wuhollow.audit.state;

import java.util.List;

/** What the state holds for a key that exists. */
@SuppressWarnings("ArrayRecordComponent")
public record StateValue(long version, List<Integer> guards, byte[] value) {
  public static final long VERSIONS_PER_BLOCK = 65_536;
}

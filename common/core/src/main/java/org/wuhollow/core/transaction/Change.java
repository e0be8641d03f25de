package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.OrganizationSet;

/** What a transaction does to one key. */
public sealed interface Change {
  /** Stores a value. Null {@code guards} keeps the stored guards. */
  record Write(ByteString value, @Nullable OrganizationSet guards) implements Change {}

  record Delete() implements Change {}

  /** Applies at least one delta, in order. */
  record Add(List<Delta> deltas) implements Change {}
}

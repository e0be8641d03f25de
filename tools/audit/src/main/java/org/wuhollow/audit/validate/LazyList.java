package org.wuhollow.audit.validate;

import java.util.AbstractList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A list that is computed at its first use. Thread-safe. */
final class LazyList<T> extends AbstractList<T> {
  private final Supplier<List<T>> supplier;
  private @Nullable List<T> items;

  LazyList(Supplier<List<T>> supplier) {
    this.supplier = supplier;
  }

  @Override
  public T get(int index) {
    return loadItems().get(index);
  }

  @Override
  public int size() {
    return loadItems().size();
  }

  private synchronized List<T> loadItems() {
    if (items == null) {
      items = supplier.get();
    }
    return items;
  }
}

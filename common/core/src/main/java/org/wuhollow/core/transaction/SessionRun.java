package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;

/**
 * Consecutive entries of a shared bundle, or proposals of its request, whose delegated ones one
 * client's session covers. The first of them carries the session.
 *
 * @param endIndex exclusive
 * @param session an encoded {@link SessionSignature}
 */
public record SessionRun(int startIndex, int endIndex, ByteString session) {
  /** {@code sessionGetter} returns the session that an index carries, or empty bytes. */
  public static List<SessionRun> listRuns(int count, IntFunction<ByteString> sessionGetter) {
    List<SessionRun> runs = new ArrayList<>();
    int endIndex = count;
    for (int index = count - 1; index >= 0; index--) {
      ByteString session = sessionGetter.apply(index);
      if (!session.isEmpty()) {
        runs.add(new SessionRun(index, endIndex, session));
        endIndex = index;
      }
    }
    return runs.reversed();
  }

  /** Returns the session's present IDs. {@code idGetter} returns null for other entries. */
  public List<Hash> listDelegatedIds(IntFunction<@Nullable Hash> idGetter) {
    List<Hash> ids = new ArrayList<>(endIndex - startIndex);
    for (int index = startIndex; index < endIndex; index++) {
      Hash id = idGetter.apply(index);
      if (id != null) {
        ids.add(id);
      }
    }
    return ids;
  }
}

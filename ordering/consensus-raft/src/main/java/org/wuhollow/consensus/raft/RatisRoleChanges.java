package org.wuhollow.consensus.raft;

import java.io.IOException;
import java.lang.reflect.Method;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.RaftServer;

/**
 * The two role changes for which Ratis has no public method. Its public election request works only
 * in a term that has a log entry, and a fenced term has none. Both methods are resolved at
 * construction, so a Ratis version without them fails every test of this module.
 */
final class RatisRoleChanges {
  private final RaftServer.Division division;
  private final Method changeToCandidate;
  private final Method changeToFollower;

  RatisRoleChanges(RaftServer.Division division) {
    this.division = division;
    this.changeToCandidate = findMethod(division, "changeToCandidate", boolean.class);
    this.changeToFollower =
        findMethod(
            division,
            "changeToFollowerAndPersistMetadata",
            long.class,
            boolean.class,
            Object.class);
  }

  /** Persists the next term with a vote for this replica, and requests the others' votes. */
  void becomeCandidate() throws IOException {
    invokeMethod(changeToCandidate, /* forceStartLeaderElection */ true);
  }

  /** Persists {@code term} if it is higher, and returns once the old role has stopped. */
  void becomeFollower(long term) throws IOException {
    Object roleStopped = invokeMethod(changeToFollower, term, /* allowListener */ false, "replica");
    ((CompletableFuture<?>) roleStopped).join();
  }

  private Object invokeMethod(Method method, Object... arguments) throws IOException {
    try {
      return method.invoke(division, arguments);
    } catch (ReflectiveOperationException e) {
      throw new IOException("Ratis failed in " + method.getName(), e);
    }
  }

  private static Method findMethod(
      RaftServer.Division division, String name, Class<?>... parameterTypes) {
    try {
      Method method = division.getClass().getDeclaredMethod(name, parameterTypes);
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException("This version of Ratis lacks the method " + name, e);
    }
  }
}

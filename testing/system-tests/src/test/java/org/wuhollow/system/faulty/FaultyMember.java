package org.wuhollow.system.faulty;

import io.grpc.StatusException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.wuhollow.protocol.NodeDefinition;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * A member of a test cluster that overloads the other members' nodes, with only its own keys. It
 * connects to nothing but the nodes in its genesis. See docs/reference/faulty-members.md.
 */
public final class FaultyMember implements Callable<Integer> {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  @Option(names = "--dir", required = true, description = "The member's organization directory.")
  private Path organizationPath;

  @Option(names = "--peer-dir", required = true, description = "Directory of one of its peers.")
  private Path peerPath;

  @Option(names = "--duration-s", required = true)
  private long durationSeconds;

  @Option(names = "--start-at", description = "Unix time in seconds (default: now).")
  private long startSeconds;

  @Option(names = "--behavior", split = ",", description = "Default: all.")
  private Set<MemberBehavior> behaviors = EnumSet.allOf(MemberBehavior.class);

  @Option(
      names = "--call",
      description = "A grain call to have endorsed: 'FUNCTION NAME=VALUE...'.")
  private String call = "";

  private final Map<String, Long> roundCounts = new ConcurrentSkipListMap<>();

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new FaultyMember())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Thread.sleep(Duration.between(Instant.now(), Instant.ofEpochSecond(startSeconds)));
    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    try (var member = new MemberClient(organizationPath, peerPath, call)) {
      for (MemberBehavior behavior : behaviors) {
        for (NodeDefinition node : behavior.listTargets(member)) {
          executor.execute(() -> repeatBehavior(behavior, member, node));
        }
      }
      Thread.sleep(Duration.ofSeconds(durationSeconds));
      System.out.println("Rounds: " + roundCounts);
      executor.shutdownNow();
    }
    return 0;
  }

  private void repeatBehavior(MemberBehavior behavior, MemberClient member, NodeDefinition node) {
    try {
      while (!Thread.interrupted()) {
        try {
          behavior.runRound(member, node);
          roundCounts.merge(behavior.name(), 1L, Long::sum);
        } catch (IOException | StatusException e) {
          roundCounts.merge(behavior + " ended by a node", 1L, Long::sum);
          Thread.sleep(RETRY_DELAY);
        }
      }
    } catch (InterruptedException e) {
      // The run has ended.
    }
  }
}

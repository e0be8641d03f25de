package org.wuhollow.peer.contract.sandbox;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.wuhollow.contract.host.MessageKind;
import org.wuhollow.contract.host.MessageWriter;
import org.wuhollow.storage.NativeFunction;

/**
 * Restricts its thread, and then replaces its process by a command. Restrictions apply to one
 * thread and its descendants, so a JVM cannot confine the threads that it already has.
 */
public final class SandboxLauncher {
  private static final int PR_SET_SECCOMP = 22;
  private static final int PR_SET_NO_NEW_PRIVS = 38;
  private static final long SECCOMP_MODE_FILTER = 2;
  private static final long LANDLOCK_CREATE_RULESET = 444;
  private static final long LANDLOCK_ADD_RULE = 445;
  private static final long LANDLOCK_RESTRICT_SELF = 446;
  private static final long LANDLOCK_RULE_PATH_BENEATH = 1;
  private static final long LANDLOCK_ACCESS_FS_EXECUTE = 1;
  private static final long LANDLOCK_ACCESS_FS_READ_FILE = 4;
  private static final long LANDLOCK_ACCESS_FS_READ_DIR = 8;
  private static final long ALL_ACCESS_OF_ABI_1 = (1 << 13) - 1;
  private static final int O_PATH = 0x20_0000;
  private static final int RLIMIT_NOFILE = 7;
  private static final int RLIMIT_AS = 9;

  /** An idle contract's JVM maps about half of it. This JVM must fit too, until it is replaced. */
  private static final long MAX_ADDRESS_SPACE_BYTES = 1L << 30;

  /** Bounds the kernel's memory for pipes. */
  private static final long MAX_OPEN_FILE_COUNT = 1_024;

  private final Arena arena = Arena.global();
  private final NativeFunction prctl =
      new NativeFunction("prctl", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
  private final NativeFunction syscall =
      new NativeFunction("syscall", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
  private final NativeFunction open = new NativeFunction("open", ADDRESS, JAVA_INT);
  private final NativeFunction setrlimit = new NativeFunction("setrlimit", JAVA_INT, ADDRESS);
  private final NativeFunction execv = new NativeFunction("execv", ADDRESS, ADDRESS);

  private SandboxLauncher() {}

  /** {@code command} starts a JVM, which can then read only the JDK and its {@code -cp} entries. */
  public static void main(String[] command) throws IOException {
    try {
      new SandboxLauncher().executeCommand(List.of(command));
    } catch (IOException | RuntimeException e) {
      var writer = new MessageWriter(System.out);
      writer.writeTextMessage(MessageKind.FATAL_FAILURE, "its sandbox did not start: " + e);
      writer.sendFrame();
    }
  }

  private void executeCommand(List<String> command) throws IOException {
    MemorySegment arguments = arena.allocate(ADDRESS, command.size() + 1L);
    for (int index = 0; index < command.size(); index++) {
      arguments.setAtIndex(ADDRESS, index, arena.allocateFrom(command.get(index)));
    }
    MemorySegment filter = SystemCallFilter.createProgram(arena);
    long ruleset = createRuleset(listReadablePaths(command.get(command.indexOf("-cp") + 1)));
    checkResult(prctl.invoke(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L));
    checkResult(syscall.invoke(LANDLOCK_RESTRICT_SELF, ruleset, 0L, 0L, 0L));
    checkResult(prctl.invoke(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, filter.address(), 0L, 0L));
    // The limits come last, since this JVM may be unable to report a failure within them.
    if (Files.isExecutable(Path.of(command.getFirst()))) {
      limitResource(RLIMIT_NOFILE, MAX_OPEN_FILE_COUNT);
      limitResource(RLIMIT_AS, MAX_ADDRESS_SPACE_BYTES);
      var _ = execv.invoke(arguments.get(ADDRESS, 0), arguments);
    }
    throw new IOException("cannot execute " + command.getFirst());
  }

  /** The call fails only if the hard limit is lower already. */
  private void limitResource(int resource, long limit) {
    var _ = setrlimit.invoke(resource, arena.allocateFrom(JAVA_LONG, limit, limit));
  }

  private long createRuleset(Set<Path> readablePaths) throws IOException {
    MemorySegment attributes = arena.allocateFrom(JAVA_LONG, ALL_ACCESS_OF_ABI_1);
    long ruleset =
        checkResult(
            syscall.invoke(
                LANDLOCK_CREATE_RULESET, attributes.address(), attributes.byteSize(), 0L, 0L));
    for (Path path : readablePaths) {
      long access =
          LANDLOCK_ACCESS_FS_EXECUTE
              | LANDLOCK_ACCESS_FS_READ_FILE
              | (Files.isDirectory(path) ? LANDLOCK_ACCESS_FS_READ_DIR : 0);
      // It stays open: /proc would otherwise replace the inode to which the rule is attached.
      long descriptor = open.invoke(arena.allocateFrom(path.toString()), O_PATH);
      if (descriptor < 0) {
        throw new IOException("cannot open " + path);
      }
      MemorySegment rule = arena.allocateFrom(JAVA_LONG, access, descriptor);
      checkResult(
          syscall.invoke(
              LANDLOCK_ADD_RULE, ruleset, LANDLOCK_RULE_PATH_BENEATH, rule.address(), 0L));
    }
    return ruleset;
  }

  private static Set<Path> listReadablePaths(String classPath) throws IOException {
    Set<Path> paths = new HashSet<>();
    Arrays.stream(classPath.split(File.pathSeparator, -1)).map(Path::of).forEach(paths::add);
    Stream.of(
            "/etc/ld.so.cache",
            // Some of Red Hat's JDKs read this file without an include directive.
            "/etc/crypto-policies/back-ends/java.config",
            "/usr/lib/locale",
            "/dev/random",
            "/dev/urandom",
            "/proc/self",
            "/proc/cpuinfo",
            "/sys/devices/system/cpu")
        .map(Path::of)
        .forEach(paths::add);
    // The contract's process polls this file, so that it exits with the peer.
    ProcessHandle.current()
        .parent()
        .ifPresent(parent -> paths.add(Path.of("/proc/" + parent.pid() + "/stat")));
    Path javaHome = Path.of(System.getProperty("java.home"));
    paths.add(javaHome);
    paths.addAll(JdkFiles.listExternalFiles(javaHome));
    // The next JVM needs the same shared libraries as this one.
    for (String mapping : Files.readAllLines(Path.of("/proc/self/maps"))) {
      if (mapping.matches(".* /.*\\.so[.0-9]*")) {
        paths.add(Path.of(mapping.substring(mapping.indexOf('/'))));
      }
    }
    paths.removeIf(Files::notExists);
    return paths;
  }

  private static int checkResult(int result) {
    if (result < 0) {
      throw new IllegalStateException(
          "the kernel refused a restriction; the sandbox needs Linux 5.13 or later, with Landlock and seccomp enabled");
    }
    return result;
  }
}

package org.wuhollow.contract.spi;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.wuhollow.contract.Contract;

/**
 * Selects among the versions of a bundled contract: this release's, on the class path, and those of
 * earlier releases, whose JARs are the resources {@code
 * META-INF/wuhollow/previous-release/NAME-VERSION.jar}. All have the same main class name.
 */
public final class ContractVersions {
  private record VersionKey(Class<?> currentClass, int version) {}

  private static final Map<VersionKey, Optional<Contract>> EARLIER_VERSIONS =
      new ConcurrentHashMap<>();

  private ContractVersions() {}

  /**
   * Returns the lowest bundled version that is at least {@code version}, or else {@code current}.
   * Peers of different releases then compute equal results.
   */
  public static Contract selectVersion(Contract current, int version) {
    return IntStream.range(Math.max(version, 1), current.getDescriptor().version())
        .mapToObj(
            candidate ->
                EARLIER_VERSIONS.computeIfAbsent(
                    new VersionKey(current.getClass(), candidate),
                    unused -> loadVersion(current, candidate)))
        .flatMap(Optional::stream)
        .findFirst()
        .orElse(current);
  }

  private static Optional<Contract> loadVersion(Contract current, int version) {
    String name =
        "/META-INF/wuhollow/previous-release/"
            + current.getDescriptor().name()
            + "-"
            + version
            + ".jar";
    try (InputStream jar = current.getClass().getResourceAsStream(name)) {
      if (jar == null) {
        return Optional.empty();
      }
      return Optional.of(
          new ChildFirstClassLoader(jar, current.getClass().getClassLoader())
              .loadClass(current.getClass().getName())
              .asSubclass(Contract.class)
              .getConstructor()
              .newInstance());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the resource " + name, e);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot load the contract of the resource " + name, e);
    }
  }
}

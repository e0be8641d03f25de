package org.wuhollow.contract.spi;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.wuhollow.contract.Contract;

/**
 * Selects between the two versions of a bundled contract: this release's, on the class path, and
 * the previous release's, whose JAR is the resource {@code
 * META-INF/wuhollow/previous-release/NAME.jar}. Both have the same main class name.
 */
public final class ContractVersions {
  private static final Map<Class<?>, Optional<Contract>> PREVIOUS_BY_CURRENT_CLASS =
      new ConcurrentHashMap<>();

  private ContractVersions() {}

  /**
   * Returns the previous release's contract if there is one and {@code version} is below that of
   * {@code current}. Peers of both releases then compute equal results.
   */
  public static Contract selectVersion(Contract current, int version) {
    return version >= current.getDescriptor().version()
        ? current
        : PREVIOUS_BY_CURRENT_CLASS
            .computeIfAbsent(current.getClass(), unused -> loadPreviousVersion(current))
            .orElse(current);
  }

  private static Optional<Contract> loadPreviousVersion(Contract current) {
    String name = "/META-INF/wuhollow/previous-release/" + current.getDescriptor().name() + ".jar";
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

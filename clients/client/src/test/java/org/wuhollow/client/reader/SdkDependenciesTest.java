package org.wuhollow.client.reader;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.RecordFormatter;

/** This module's tests have the class path of an application that depends on the SDK alone. */
class SdkDependenciesTest {
  private static final int JAVA_21_CLASS_VERSION = 65;

  @Test
  void grainFormatterIsFoundWhateverTheContextClassLoader() throws IOException {
    ClassLoader original = Thread.currentThread().getContextClassLoader();
    try (var empty = new URLClassLoader(new URL[0], null)) {
      Thread.currentThread().setContextClassLoader(empty);

      assertThat(RecordFormatter.load("grain").listRecordTypes()).isNotEmpty();
    } finally {
      Thread.currentThread().setContextClassLoader(original);
    }
  }

  @Test
  void grainFormatterRunsOnJava21() throws IOException {
    Class<?> type = RecordFormatter.load("grain").getClass();
    try (var input =
        new DataInputStream(
            Objects.requireNonNull(type.getResourceAsStream(type.getSimpleName() + ".class")))) {
      input.skipNBytes(6);

      assertThat(input.readUnsignedShort()).isEqualTo(JAVA_21_CLASS_VERSION);
    }
  }

  /** Maven applies this project's managed versions to no transitive dependency of another. */
  @Test
  void everyNettyModuleIsADirectDependencyOfTheTransport() throws IOException {
    String pom = Files.readString(Path.of("../../common/transport/pom.xml"));
    Pattern jarPattern = Pattern.compile(".*/(netty-[a-z0-9-]+?)-4\\.[^/]*\\.jar");
    List<String> modules =
        Arrays.stream(System.getProperty("java.class.path").split(":", -1))
            .map(jarPattern::matcher)
            .filter(Matcher::matches)
            .map(matcher -> matcher.group(1))
            .toList();

    assertThat(modules).isNotEmpty().allMatch(name -> pom.contains(">" + name + "<"));
  }
}

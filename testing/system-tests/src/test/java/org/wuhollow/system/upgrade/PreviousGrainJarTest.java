package org.wuhollow.system.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.wuhollow.grain.GrainContract;

final class PreviousGrainJarTest {
  @ParameterizedTest
  @EnumSource
  void committedJarEqualsABuildOfThePreviousRelease(PreviousRelease.Version version)
      throws Exception {
    PreviousRelease previous = PreviousRelease.buildFromHistory(version);

    assertThat(
            hashEntries(
                GrainContract.class.getResourceAsStream(
                    "/META-INF/wuhollow/previous-release/grain-" + version.rulesVersion + ".jar")))
        .containsKey("org/wuhollow/grain/GrainContract.class")
        .isEqualTo(hashEntries(Files.newInputStream(previous.getGrainJar())));
  }

  /** The JARs themselves differ in their timestamps, and in the earlier JARs that they nest. */
  private static Map<String, HashCode> hashEntries(InputStream jar) throws IOException {
    Map<String, HashCode> hashesByPath = new TreeMap<>();
    try (var zip = new ZipInputStream(jar)) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        if (!entry.getName().startsWith("META-INF/maven/")
            && !entry.getName().contains("/previous-release/")) {
          hashesByPath.put(entry.getName(), Hashing.sha256().hashBytes(zip.readAllBytes()));
        }
      }
    }
    return hashesByPath;
  }
}

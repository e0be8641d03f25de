package org.wuhollow.peer.contract.sandbox;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the files of a JDK that a Linux distribution keeps outside its home, usually in /etc. */
final class JdkFiles {
  private static final int MAX_DEPTH = 8;
  private static final Pattern INCLUDE = Pattern.compile("\\s*include[\\s=:]+(.+)");
  private static final Pattern PROPERTY = Pattern.compile("\\$\\{([^}]+)}");

  private JdkFiles() {}

  /** Returns the real paths of linked files, and of those that the security properties include. */
  static Set<Path> listExternalFiles(Path javaHome) throws IOException {
    Set<Path> files = new HashSet<>();
    Set<Path> securityFiles = new HashSet<>();
    Files.walkFileTree(
        javaHome,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        MAX_DEPTH,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            // Red Hat selects among these files by properties that only its JDK defines.
            if (file.startsWith(javaHome.resolve("conf/security"))) {
              addWithIncludes(file, securityFiles);
            } else if (attributes.isRegularFile()) {
              files.add(file.toRealPath());
            }
            return FileVisitResult.CONTINUE;
          }

          // A cycle adds no file, and the next JVM cannot read what this one cannot.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure) {
            return FileVisitResult.CONTINUE;
          }
        });
    files.addAll(securityFiles);
    Path realHome = javaHome.toRealPath();
    files.removeIf(file -> file.startsWith(realHome));
    return files;
  }

  private static void addWithIncludes(Path file, Set<Path> files) throws IOException {
    if (!Files.isRegularFile(file) || !Files.isReadable(file) || !files.add(file.toRealPath())) {
      return;
    }
    for (String line : Files.readAllLines(file, StandardCharsets.ISO_8859_1)) {
      Matcher include = INCLUDE.matcher(line);
      if (include.matches()) {
        String target = expandProperties(include.group(1).strip());
        // A relative path can start at a link or at its target.
        addWithIncludes(file.resolveSibling(target), files);
        addWithIncludes(file.toRealPath().resolveSibling(target), files);
      }
    }
  }

  private static String expandProperties(String text) {
    return PROPERTY
        .matcher(text.replace("${/}", "/"))
        .replaceAll(match -> Matcher.quoteReplacement(System.getProperty(match.group(1), "")));
  }
}

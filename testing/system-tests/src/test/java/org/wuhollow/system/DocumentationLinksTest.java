package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DocumentationLinksTest {
  private static final Path REPOSITORY = Path.of("../..");
  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^ *```.*?^ *```");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");

  /** Group 1 is the path, and group 2 the anchor. A URL does not match, because of its colon. */
  private static final Pattern RELATIVE_LINK =
      Pattern.compile("]\\(([^)#:\\s]*)(?:#([^)\\s]+))?\\)");

  @Test
  void everyRelativeLinkOfTheManualHasATarget() throws IOException {
    List<Path> pages =
        new ArrayList<>(
            List.of(REPOSITORY.resolve("README.md"), REPOSITORY.resolve("CHANGELOG.md")));
    try (Stream<Path> paths = Files.walk(REPOSITORY.resolve("docs"))) {
      paths.filter(path -> path.toString().endsWith(".md")).forEach(pages::add);
    }

    List<String> brokenLinks = new ArrayList<>();
    for (Path page : pages) {
      findBrokenLinks(page).forEach(link -> brokenLinks.add(page + ": " + link));
    }

    assertThat(brokenLinks).isEmpty();
  }

  @Test
  void reportsMissingFilesAndAnchors(@TempDir Path directory) throws IOException {
    Path page =
        Files.writeString(
            directory.resolve("page.md"),
            """
            # The `doctor` command
            [a](page.md#the-doctor-command) [b](#comment) [c](absent.md) [d](https://example.com)
            ```sh
            # comment
            ```
            """);

    assertThat(findBrokenLinks(page)).containsExactly("](#comment)", "](absent.md)");
  }

  private static List<String> findBrokenLinks(Path page) throws IOException {
    List<String> brokenLinks = new ArrayList<>();
    for (MatchResult link : RELATIVE_LINK.matcher(readProse(page)).results().toList()) {
      Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
      String anchor = link.group(2);
      if (!Files.exists(target) || (anchor != null && !listAnchors(target).contains(anchor))) {
        brokenLinks.add(link.group());
      }
    }
    return brokenLinks;
  }

  private static List<String> listAnchors(Path page) throws IOException {
    return HEADING
        .matcher(readProse(page))
        .results()
        .map(heading -> heading.group(1).toLowerCase(Locale.ROOT))
        .map(title -> title.replaceAll("]\\([^)]*\\)|[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static String readProse(Path page) throws IOException {
    return CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
  }
}

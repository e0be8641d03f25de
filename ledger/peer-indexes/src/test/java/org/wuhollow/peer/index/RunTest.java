package org.wuhollow.peer.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunTest {
  @Test
  void postingsStayOffTheHeapUntilTheyAreIterated(@TempDir Path directory) throws IOException {
    byte[] posting = new byte[8 << 20];
    var term = new PostingSource.Term("term", List.of(posting));
    Path file = directory.resolve("run");
    Run created = Run.create(file, _ -> List.of(term).iterator());
    assertThat(created.iterateTerms("").next().postings()).containsExactly(posting);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    String name = Run.open(file).iterateTerms("").next().name();

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(1 << 20);
    assertThat(name).isEqualTo("term");
  }
}

package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.transaction.BundleCompression;

class AmountScannerTest {
  @Test
  void findsAnAmountThatCompressionHasSplit(@TempDir Path directory) throws IOException {
    String amount = "6204817395620481.73";
    ByteString compressed =
        BundleCompression.compressBundle(
            ByteString.copyFromUtf8("\1\1 62048173 " + amount + "x".repeat(300)));
    Path file = directory.resolve("log");
    Files.write(file, ByteString.copyFromUtf8("header").concat(compressed).toByteArray());

    assertThat(compressed.toStringUtf8()).doesNotContain(amount);
    assertThat(new AmountScanner(List.of(amount)).scanFile(file)).containsExactly(amount);
  }
}

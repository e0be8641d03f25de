package org.wuhollow.transport.pkcs11;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PinSourceTest {
  @Test
  void readsTheFirstLineAndRefusesAByteOrderMark(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("pin"), "1234\r\n");
    Pkcs11Uri uri = Pkcs11Uri.parse("pkcs11:token=a?module-path=a.so&pin-source=" + file);
    assertThat(PinSource.readPin(uri)).isEqualTo("1234");

    Files.writeString(file, "\ufeff1234\r\n");
    assertThatThrownBy(() -> PinSource.readPin(uri)).hasMessageContaining("byte order mark");
  }
}

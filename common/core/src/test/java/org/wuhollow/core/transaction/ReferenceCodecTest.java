package org.wuhollow.core.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class ReferenceCodecTest {
  private static final String UUID_TEXT = "01234567-89ab-cdef-fedc-ba9876543210";

  @Test
  void packsExactlyTheLowercaseUuidsAndRestoresThem() {
    for (int offset = 0; offset < UUID_TEXT.length(); offset++) {
      for (char character = 0; character < 256; character++) {
        String text = UUID_TEXT.substring(0, offset) + character + UUID_TEXT.substring(offset + 1);
        ByteString reference = ByteString.copyFrom(text, StandardCharsets.ISO_8859_1);
        byte[] packed = ReferenceCodec.packUuid(reference);
        if (text.matches("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")) {
          assertThat(packed).isEqualTo(HexFormat.of().parseHex(text.replace("-", "")));
          assertThat(ReferenceCodec.unpackUuid(ByteString.copyFrom(packed))).isEqualTo(reference);
        } else {
          assertThat(packed).isNull();
        }
      }
    }
  }
}

package org.wuhollow.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ByteReaderTest {
  @Property(seed = "1")
  void roundTripsVarints(@ForAll long value) {
    ByteReader reader =
        new ByteReader(
            new ByteWriter().writeSvarint(value).writeUvarint(value >>> 1).toByteString());
    assertThat(reader.readSvarint()).isEqualTo(value);
    assertThat(reader.readUvarint()).isEqualTo(value >>> 1);
    assertThat(reader.getRemaining()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "80",
        "8000",
        "80808080808080808001",
        "ffffffffffffffffff01",
        "ffffffffffffffffff02",
        "8080808080808080808001"
      })
  void refusesTruncatedOverlongAndNegativeUvarints(String hex) {
    assertThatThrownBy(() -> new ByteReader(ByteString.fromHex(hex)).readUvarint())
        .isInstanceOf(MalformedDataException.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, Integer.MAX_VALUE, 1L << 31, Long.MAX_VALUE})
  void refusesLengthsAndCountsPastTheInput(long length) {
    ByteString input = new ByteWriter().writeUvarint(length).toByteString();
    assertThatThrownBy(() -> new ByteReader(input).readBytes())
        .isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> new ByteReader(input).readCount())
        .isInstanceOf(MalformedDataException.class);
  }
}

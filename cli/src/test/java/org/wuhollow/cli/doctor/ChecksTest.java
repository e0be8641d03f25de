package org.wuhollow.cli.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.cli.doctor.Finding.Severity;
import org.wuhollow.core.crypto.Hash;

final class ChecksTest {
  @ParameterizedTest
  @CsvSource({"0, ERROR", "31, ERROR", "32, OK", "33, ERROR"})
  void networkIdOfAnyLengthGivesAFinding(int length, Severity expected) {
    assertThat(
            Checks.checkGenesis(
                    "peer", ByteString.copyFrom(new byte[length]), Hash.fromBytes(new byte[32]))
                .severity())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "100000, OK",
    "120000, OK",
    "124999, OK",
    "125000, WARNING",
    "95000, WARNING",
    "180000, ERROR",
    "40000, ERROR"
  })
  void roundTripTimeDoesNotCountAsSkew(long nodeTimeMs, Severity expected) {
    assertThat(Checks.checkClock("peer", nodeTimeMs, 100_000, 120_000).severity())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "15000, 100000, OK",
    "14999, 100000, WARNING",
    "1023, 100000, ERROR",
    "1023, 2000, ERROR"
  })
  void diskNeedsBothAShareAndAGibibyte(long freeMib, long totalMib, Severity expected) {
    assertThat(Checks.checkDisk("peer", "data", freeMib << 20, totalMib << 20, 15).severity())
        .isEqualTo(expected);
  }
}

package org.wuhollow.peer.marker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.storage.DirectoryStamp;
import org.wuhollow.testsupport.InMemoryFileSystem;

class MarkerDirectoryTest {
  private static final Path DIRECTORY = Path.of("markers");
  private static final OptionalMarker NO_MARKER = OptionalMarker.getDefaultInstance();
  private static final OptionalMarker MARKER =
      OptionalMarker.newBuilder().setMarker(VoteMarkers.create(0, 1, 1, 1)).build();

  private final InMemoryFileSystem disk = new InMemoryFileSystem();

  @Test
  void markerSurvivesAPowerLoss() throws IOException {
    exchangeMarker(disk, MARKER);
    disk.crash();

    assertThat(exchangeMarker(disk, NO_MARKER)).isEqualTo(MARKER);
  }

  @Test
  void copyAbstainsAtEveryStartUntilItsOrdererWritesAgain() throws IOException {
    exchangeMarker(disk, MARKER);
    InMemoryFileSystem copy = disk.copyFiles();

    assertThat(exchangeMarker(copy, NO_MARKER)).isEqualTo(NO_MARKER);
    copy.crash();
    assertThat(exchangeMarker(copy, NO_MARKER)).isEqualTo(NO_MARKER);
    exchangeMarker(copy, MARKER);
    copy.crash();
    assertThat(exchangeMarker(copy, NO_MARKER)).isEqualTo(MARKER);
  }

  @Test
  void markerOfAReleaseWithoutStampsIsKeptAndThenProtected() throws IOException {
    writeUnstampedMarker();
    disk.setModificationTime(DIRECTORY.resolve("orderer-1"), Instant.EPOCH.plusSeconds(2));

    assertThat(exchangeMarker(disk, NO_MARKER)).isEqualTo(MARKER);
    assertThat(exchangeMarker(disk.copyFiles(), NO_MARKER)).isEqualTo(NO_MARKER);
  }

  @ParameterizedTest
  @ValueSource(ints = {-60, 0})
  void unstampedMarkerWithoutAWriteSinceItsCreationIsACopy(int writeDelayS) throws IOException {
    writeUnstampedMarker();
    disk.setModificationTime(
        DIRECTORY.resolve("orderer-1"), Instant.EPOCH.plusSeconds(writeDelayS));

    assertThat(exchangeMarker(disk, NO_MARKER)).isEqualTo(NO_MARKER);
  }

  @Test
  void fullDiskKeepsServingItsMarker() throws IOException {
    exchangeMarker(disk, MARKER);
    disk.setCapacityBytes(disk.getUsedBytes());

    assertThat(exchangeMarker(disk, NO_MARKER)).isEqualTo(MARKER);
  }

  private void writeUnstampedMarker() throws IOException {
    try (var file = new MarkerFile(disk, DIRECTORY, 1)) {
      file.exchangeMarker(MARKER);
    }
    assertThat(disk.exists(DIRECTORY.resolve(DirectoryStamp.FILE_NAME))).isFalse();
  }

  private static OptionalMarker exchangeMarker(InMemoryFileSystem disk, OptionalMarker request)
      throws IOException {
    try (var directory = new MarkerDirectory(disk, DIRECTORY, Clock.systemUTC());
        MarkerFile file = directory.openFile(1)) {
      return file.exchangeMarker(request);
    }
  }
}

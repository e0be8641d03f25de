package org.wuhollow.orderer.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.wuhollow.testsupport.InMemoryFileSystem;

class DiskLostMarkerTest {
  @Test
  void markerSurvivesPowerLossUntilItIsCleared() throws IOException {
    InMemoryFileSystem disk = new InMemoryFileSystem();
    Path directory = Path.of("/consensus");
    var _ = DiskLostMarker.open(disk, directory);
    disk.crash();
    disk.createDirectories(directory.resolve("log"));
    DiskLostMarker marker = DiskLostMarker.open(disk, directory);
    assertThat(marker.getInitialRejoinStatus()).isEqualTo(RejoinStatus.DISK_LOST);

    marker.clear();
    disk.crash();
    assertThat(DiskLostMarker.open(disk, directory).getInitialRejoinStatus())
        .isEqualTo(RejoinStatus.REJOINING);
  }
}

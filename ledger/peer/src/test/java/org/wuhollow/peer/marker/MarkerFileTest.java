package org.wuhollow.peer.marker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.testsupport.InMemoryFileSystem;

class MarkerFileTest {
  private static final Path DIRECTORY = Path.of("/markers");
  private static final OptionalMarker NONE = OptionalMarker.getDefaultInstance();

  private final InMemoryFileSystem disk = new InMemoryFileSystem();

  @Test
  void markerIsDurableAndNeverFalls() throws IOException {
    assertThat(exchangeAndCrash(NONE)).isEqualTo(NONE);
    exchangeAndCrash(createMarker(0, 3, 3, 7));
    exchangeAndCrash(createMarker(0, 3, 3, 6));
    exchangeAndCrash(createMarker(0, 5, 2, 9));
    assertThat(exchangeAndCrash(NONE)).isEqualTo(createMarker(0, 5, 3, 7));
    assertThat(exchangeAndCrash(createMarker(0, 4, 4, 1))).isEqualTo(createMarker(0, 5, 4, 1));
    exchangeAndCrash(createMarker(1, 1, 0, 0));
    assertThat(exchangeAndCrash(createMarker(0, 9, 9, 9))).isEqualTo(createMarker(1, 1, 0, 0));
  }

  @Test
  void damagedFileHoldsNoMarker() throws IOException {
    exchangeAndCrash(createMarker(0, 3, 3, 7));
    try (var handle = disk.openForWriting(DIRECTORY.resolve("orderer-1"))) {
      handle.write(31, ByteBuffer.allocate(1));
    }
    assertThat(exchangeAndCrash(NONE)).isEqualTo(NONE);
  }

  @Test
  void fileWithoutATagKeepsItsMarkerAndThenStoresTags() throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(36).putLong(0).putLong(3).putLong(3).putLong(7);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.array(), 0, 32);
    disk.createDirectories(DIRECTORY);
    try (var handle = disk.openForWriting(DIRECTORY.resolve("orderer-1"))) {
      handle.write(0, bytes.putInt((int) checksum.getValue()).flip());
    }
    OptionalMarker.Builder tagged = createMarker(0, 3, 3, 8).toBuilder();
    tagged.getMarkerBuilder().setAuthenticationTag(-5);

    assertThat(exchangeAndCrash(NONE)).isEqualTo(createMarker(0, 3, 3, 7));
    exchangeAndCrash(tagged.build());
    assertThat(exchangeAndCrash(NONE)).isEqualTo(tagged.build());
  }

  @Test
  void firstMarkerStaysProvisionalUntilItsOrdererHasCaughtUp() throws IOException {
    OptionalMarker.Builder provisional = createMarker(2, 3, 3, 7).toBuilder();
    provisional.getMarkerBuilder().setIsProvisional(true);
    exchangeAndCrash(provisional.build());
    provisional.getMarkerBuilder().setView(4);
    exchangeAndCrash(provisional.build());
    assertThat(exchangeAndCrash(NONE)).isEqualTo(provisional.build());

    exchangeAndCrash(createMarker(2, 4, 3, 7));
    exchangeAndCrash(provisional.build());

    assertThat(exchangeAndCrash(NONE)).isEqualTo(createMarker(2, 4, 3, 7));
  }

  private OptionalMarker exchangeAndCrash(OptionalMarker request) throws IOException {
    try (var file = new MarkerFile(disk, DIRECTORY, 1)) {
      return file.exchangeMarker(request);
    } finally {
      disk.crash();
    }
  }

  private static OptionalMarker createMarker(long epoch, long view, long lockView, long sequence) {
    return OptionalMarker.newBuilder()
        .setMarker(VoteMarkers.create(epoch, view, lockView, sequence))
        .build();
  }
}

package org.wuhollow.peer.marker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.InMemoryFileSystem;

class MarkerFileFuzzTest {
  private static final Path DIRECTORY = Path.of("/markers");
  private static final OptionalMarker NO_MARKER = OptionalMarker.getDefaultInstance();

  private final InMemoryFileSystem disk = new InMemoryFileSystem();

  @Test
  void mutatedFileHoldsTheStoredMarkerOrNone() throws IOException {
    OptionalMarker stored =
        exchangeMarker(
            OptionalMarker.newBuilder().setMarker(VoteMarkers.create(1, 3, 2, 7)).build());
    Set<OptionalMarker> results = new HashSet<>();
    try (FileHandle file = disk.openForWriting(DIRECTORY.resolve("orderer-1"))) {
      new ByteMutator(new Random(1))
          .countRefusals(
              ByteString.copyFrom(file.readBytes(0, (int) file.getSize())),
              2_000,
              mutated -> {
                file.truncate(0);
                file.write(0, mutated.asReadOnlyByteBuffer());
                results.add(exchangeMarker(NO_MARKER));
              });
    }

    assertThat(results).containsOnly(stored, NO_MARKER);
  }

  private OptionalMarker exchangeMarker(OptionalMarker request) throws IOException {
    try (var file = new MarkerFile(disk, DIRECTORY, 1)) {
      return file.exchangeMarker(request);
    }
  }
}

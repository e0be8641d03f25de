package org.wuhollow.peer.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;

class BlockHashFileTest {
  private static final Hash OTHER_HASH = new Hash(1, 2, 3, 4);

  @TempDir private Path directory;
  private TestLedger ledger;

  @BeforeEach
  void commitFourBlocks() throws Exception {
    var chain = new TestChain();
    chain.appendEmptyBlocks(4);
    ledger = TestLedger.openOnDisk(chain, directory);
    ledger.catchUp();
  }

  @AfterEach
  void closeLedger() throws Exception {
    ledger.close();
  }

  @Test
  void damagedOrMisplacedRecordIsUnknown() throws Exception {
    Path file = ledger.createEnvironment().dataDirectory().resolve("block-hashes");
    byte[] content = Files.readAllBytes(file);
    System.arraycopy(content, 0, content, BlockHashFile.RECORD_BYTES, BlockHashFile.RECORD_BYTES);
    content[2 * BlockHashFile.RECORD_BYTES] ^= 1;
    Files.write(file, content);

    assertThat(getFile().readHashes(1, 10))
        .containsOnlyKeys(1L, 4L)
        .containsEntry(4L, ledger.get().getHead().blockHash());
  }

  @Test
  void startRemovesTheHashesAboveTheLog() throws Exception {
    getFile().writeHash(5, OTHER_HASH);

    ledger.reopen();

    assertThat(getFile().readHashes(1, 10)).containsOnlyKeys(1L, 2L, 3L, 4L);
  }

  @Test
  void startRemovesTheHashesOfAnotherChain() throws Exception {
    getFile().writeHash(4, OTHER_HASH);

    ledger.reopen();

    assertThat(getFile().readHashes(1, 10)).doesNotContainValue(OTHER_HASH);
  }

  private BlockHashFile getFile() {
    return ledger.get().getBlockHashes();
  }
}

package org.wuhollow.peer.contract;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.contract.Contract;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.node.NodeDirectory;

class ContractStoreTest {
  @TempDir Path directory;

  @Test
  void damagedJarIsNotListedUntilItIsInstalledAgain() throws IOException {
    Path jarFile = directory.resolve("contract.jar");
    try (var jar = new ZipOutputStream(Files.newOutputStream(jarFile))) {
      jar.putNextEntry(new ZipEntry("META-INF/services/" + Contract.class.getName()));
    }
    var store = new ContractStore(new NodeDirectory(directory));
    Hash hash = store.installJar(jarFile);

    Files.writeString(store.verifyJar(hash), "damaged");
    assertThat(store.listHashes()).isEmpty();

    store.installJar(jarFile);
    assertThat(store.listHashes()).containsExactly(hash);
  }
}

package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.wuhollow.transport.SigningKeyFiles;
import org.wuhollow.transport.pkcs11.Pkcs11Uri;
import picocli.CommandLine.Option;

/** Selects where a command generates signing keys. */
final class Pkcs11Option {
  private static final String NONE = "none";

  // Text, because Picocli would quote a value that it cannot convert, with any PIN in it.
  @Option(
      names = "--pkcs11",
      paramLabel = "URI",
      description =
          "Generate signing keys in this token: 'pkcs11:token=LABEL?module-path=LIBRARY', or 'none' for a file. The PIN is in WUHOLLOW_PKCS11_PIN, or in the file of '&pin-source=FILE'. A replaced key's token is the default.")
  private @Nullable String text;

  /** Returns null for keys in files. */
  @Nullable Pkcs11Uri findToken() {
    return text == null || text.equals(NONE)
        ? null
        : UsageException.parseArgument("--pkcs11", text, Pkcs11Uri::parse);
  }

  /** A rotation must not move a key out of its device unless the user says so. */
  @Nullable Pkcs11Uri findTokenForSuccessor(Path keyFile) throws IOException {
    return text == null && Files.exists(keyFile)
        ? SigningKeyFiles.findDeviceUri(keyFile).map(Pkcs11Uri::withoutKey).orElse(null)
        : findToken();
  }
}

package org.wuhollow.transport.pkcs11;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;

/** Reads a token's user PIN from the file that a URI names, or else from the environment. */
final class PinSource {
  static final String VARIABLE = "WUHOLLOW_PKCS11_PIN";

  private PinSource() {}

  static String readPin(Pkcs11Uri uri) throws IOException {
    Optional<Path> file =
        uri.findText("pin-source").map(source -> Path.of(source.replaceFirst("^file:", "")));
    if (file.isPresent() && !Files.isReadable(file.get())) {
      throw new IOException("the file of pin-source is missing or not readable");
    }
    String pin =
        file.isPresent()
            ? Files.readString(file.get()).lines().findFirst().orElse("")
            : Objects.requireNonNullElse(System.getenv(VARIABLE), "");
    if (pin.isEmpty()) {
      throw new IOException(
          "it needs a PIN; set " + VARIABLE + ", or name a file that holds it with pin-source");
    }
    // The token would count it as a wrong PIN, and locks after a few of those.
    if (pin.startsWith("\ufeff")) {
      throw new IOException("the PIN starts with a byte order mark; save its file without one");
    }
    return pin;
  }
}

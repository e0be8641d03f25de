package org.wuhollow.transport.pkcs11;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.VerifyingKey;

/**
 * An RFC 7512 URI that names a token, and optionally a key in it. No message quotes a value, since
 * a malformed URI can hold a PIN.
 */
public final class Pkcs11Uri {
  public static final String SCHEME = "pkcs11:";

  private static final String PUBLIC_KEY = "x-public-key";
  private static final List<String> PATH_NAMES =
      List.of("token", "serial", "manufacturer", "model", "object", "id", "type");
  private static final List<String> QUERY_NAMES = List.of("module-path", "pin-source", PUBLIC_KEY);
  private static final Pattern INVALID_ESCAPE = Pattern.compile("%(?!\\p{XDigit}{2})");

  /** The values are percent-encoded. */
  private final Map<String, String> attributes;

  private Pkcs11Uri(Map<String, String> attributes) {
    this.attributes = attributes;
  }

  /** Throws {@link IllegalArgumentException} with a message for the user. */
  public static Pkcs11Uri parse(String text) {
    if (text.contains("pin-value")) {
      throw new IllegalArgumentException(
          "a PKCS #11 URI must not hold the PIN; use pin-source=FILE or " + PinSource.VARIABLE);
    }
    if (!text.startsWith(SCHEME) || INVALID_ESCAPE.matcher(text).find()) {
      throw new IllegalArgumentException(
          "a PKCS #11 URI has the form pkcs11:token=LABEL?module-path=LIBRARY, with percent-encoded values");
    }
    List<String> parts = Splitter.on('?').limit(2).splitToList(text.substring(SCHEME.length()));
    Map<String, String> attributes = new HashMap<>();
    parseAttributes(parts.getFirst(), ';', PATH_NAMES, attributes);
    parseAttributes(parts.size() == 2 ? parts.getLast() : "", '&', QUERY_NAMES, attributes);
    if (!attributes.containsKey("module-path")
        || !(attributes.containsKey("token") || attributes.containsKey("serial"))) {
      throw new IllegalArgumentException("a PKCS #11 URI needs module-path, and token or serial");
    }
    var uri = new Pkcs11Uri(attributes);
    try {
      var unused = uri.findPublicKey();
    } catch (NumberFormatException | MalformedDataException e) {
      throw new IllegalArgumentException(PUBLIC_KEY + " is not an Ed25519 public key in hex");
    }
    return uri;
  }

  private static void parseAttributes(
      String text, char separator, List<String> names, Map<String, String> attributes) {
    for (String attribute : Splitter.on(separator).omitEmptyStrings().split(text)) {
      List<String> pair = Splitter.on('=').limit(2).splitToList(attribute);
      if (pair.size() != 2
          || !names.contains(pair.getFirst())
          || attributes.put(pair.getFirst(), pair.getLast()) != null) {
        throw new IllegalArgumentException(
            "a PKCS #11 URI has an unknown or repeated attribute; it can have %s before the '?', and %s after it"
                .formatted(PATH_NAMES, QUERY_NAMES));
      }
    }
  }

  /** Returns the public key that the URI states, for callers that lack the device. */
  public Optional<VerifyingKey> findPublicKey() {
    return findText(PUBLIC_KEY).map(hex -> VerifyingKey.fromBytes(ByteString.fromHex(hex)));
  }

  /** Returns the URI of the token alone. */
  public Pkcs11Uri withoutKey() {
    Map<String, String> copy = new HashMap<>(attributes);
    List.of("object", "id", "type", PUBLIC_KEY).forEach(copy::remove);
    return new Pkcs11Uri(copy);
  }

  public boolean hasSameToken(Pkcs11Uri other) {
    return Stream.of("module-path", "token", "serial")
        .allMatch(name -> findText(name).equals(other.findText(name)));
  }

  Pkcs11Uri withKey(byte[] id, VerifyingKey publicKey) {
    Map<String, String> copy = new HashMap<>(attributes);
    copy.put("id", HexFormat.of().withPrefix("%").formatHex(id));
    copy.put(PUBLIC_KEY, publicKey.toHex());
    return new Pkcs11Uri(copy);
  }

  Optional<byte[]> findId() {
    return findValue("id").map(value -> URLDecoder.decode(value, ISO_8859_1).getBytes(ISO_8859_1));
  }

  Optional<String> findText(String name) {
    return findValue(name).map(value -> URLDecoder.decode(value, UTF_8));
  }

  /** Unlike a form's encoding, a URI has no meaning for the plus sign. */
  private Optional<String> findValue(String name) {
    return Optional.ofNullable(attributes.get(name)).map(value -> value.replace("+", "%2B"));
  }

  @Override
  public String toString() {
    return SCHEME + formatAttributes(PATH_NAMES, ";") + "?" + formatAttributes(QUERY_NAMES, "&");
  }

  private String formatAttributes(List<String> names, String separator) {
    return names.stream()
        .filter(attributes::containsKey)
        .map(name -> name + "=" + attributes.get(name))
        .collect(Collectors.joining(separator));
  }
}

package org.wuhollow.transport.pkcs11;

import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKF_USER_PIN_FINAL_TRY;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKR_PIN_INCORRECT;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKR_USER_ALREADY_LOGGED_IN;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKU_USER;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.xipki.pkcs11.wrapper.PKCS11Exception;
import org.xipki.pkcs11.wrapper.PKCS11Module;
import org.xipki.pkcs11.wrapper.Session;
import org.xipki.pkcs11.wrapper.Slot;
import org.xipki.pkcs11.wrapper.Token;
import org.xipki.pkcs11.wrapper.TokenInfo;

/** The process's session with one token, which is opened again after a failure. Thread-safe. */
final class TokenSession {
  /** A call that can be repeated in a new session. */
  interface Call<T> {
    T run(Session session) throws PKCS11Exception, IOException;
  }

  private static final Map<String, TokenSession> SESSIONS_BY_URI = new ConcurrentHashMap<>();

  /** A token locks its PIN after a few wrong ones, so each of these pairs is tried only once. */
  private static final Set<List<String>> REFUSED_SERIALS_AND_PINS = ConcurrentHashMap.newKeySet();

  private final Pkcs11Uri uri;
  private @Nullable Session session;
  private int sessionRestartCount;

  private TokenSession(Pkcs11Uri uri) {
    this.uri = uri;
  }

  static TokenSession getSession(Pkcs11Uri uri) {
    Pkcs11Uri tokenUri = uri.withoutKey();
    return SESSIONS_BY_URI.computeIfAbsent(tokenUri.toString(), key -> new TokenSession(tokenUri));
  }

  synchronized <T> T runCall(Call<T> call) throws IOException {
    try {
      LoadedModule module = LoadedModule.loadModule(uri.findText("module-path").orElseThrow());
      module.restartIfFailed();
      module.getCallLock().lock();
      try {
        return runInSession(module, call);
      } finally {
        module.getCallLock().unlock();
      }
    } catch (PKCS11Exception | IOException e) {
      throw new IOException(
          "PKCS #11 token '%s': %s"
              .formatted(
                  uri.findText("token").or(() -> uri.findText("serial")).orElseThrow(),
                  e.getMessage()),
          e);
    }
  }

  private <T> T runInSession(LoadedModule module, Call<T> call)
      throws PKCS11Exception, IOException {
    if (sessionRestartCount != module.getRestartCount()) {
      sessionRestartCount = module.getRestartCount();
      session = null;
    }
    if (session != null) {
      try {
        return call.run(session);
      } catch (PKCS11Exception | IOException e) {
        // A restart of the device ends its sessions, and a logout hides its private keys.
        closeSession();
      }
    }
    try {
      return call.run(openSession(module));
    } catch (PKCS11Exception | IOException e) {
      closeSession();
      // A token that has been away can fail in any step, or appear to lack its keys.
      module.recordFailure();
      throw e;
    }
  }

  private Session openSession(LoadedModule module) throws PKCS11Exception, IOException {
    Token token = findToken(module.getModule());
    Session opened = token.openSession(/* rwSession= */ true);
    session = opened;
    TokenInfo information = token.getTokenInfo();
    if (information.isLoginRequired()) {
      logIn(opened, information);
    }
    return opened;
  }

  private void logIn(Session opened, TokenInfo information) throws PKCS11Exception, IOException {
    String pin = PinSource.readPin(uri);
    List<String> serialAndPin = List.of(information.getSerialNumber(), pin);
    if (REFUSED_SERIALS_AND_PINS.contains(serialAndPin)) {
      throw new IOException("the PIN is incorrect");
    }
    // A server that restarts with a wrong PIN would otherwise lock it.
    if (information.hasFlagBit(CKF_USER_PIN_FINAL_TRY)) {
      throw new IOException(
          "one more wrong PIN would lock it; log in once with the device's tools");
    }
    try {
      opened.login(CKU_USER, pin.toCharArray());
    } catch (PKCS11Exception e) {
      if (e.getErrorCode() == CKR_PIN_INCORRECT) {
        REFUSED_SERIALS_AND_PINS.add(serialAndPin);
        throw new IOException("the PIN is incorrect", e);
      }
      if (e.getErrorCode() != CKR_USER_ALREADY_LOGGED_IN) {
        throw e;
      }
    }
  }

  private void closeSession() {
    try {
      if (session != null) {
        session.closeSession();
      }
    } catch (PKCS11Exception e) {
      LoggerFactory.getLogger(TokenSession.class).debug("Cannot close a failed session", e);
    }
    session = null;
  }

  private Token findToken(PKCS11Module module) throws PKCS11Exception, IOException {
    List<Token> tokens = new ArrayList<>();
    for (Slot slot : module.getSlotList(/* tokenPresent= */ true)) {
      if (isSelected(slot.getToken().getTokenInfo())) {
        tokens.add(slot.getToken());
      }
    }
    if (tokens.size() != 1) {
      throw new IOException(
          tokens.isEmpty()
              ? "the module has no such token"
              : "several tokens match; add the attribute serial");
    }
    return tokens.getFirst();
  }

  private boolean isSelected(TokenInfo token) {
    return Map.of(
            "token", token.getLabel(),
            "serial", token.getSerialNumber(),
            "manufacturer", token.getManufacturerID(),
            "model", token.getModel())
        .entrySet()
        .stream()
        .allMatch(
            field ->
                uri.findText(field.getKey()).map(field.getValue().strip()::equals).orElse(true));
  }
}

package org.wuhollow.transport.pkcs11;

import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_EC_POINT;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKK_EC_EDWARDS;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKM_EC_EDWARDS_KEY_PAIR_GEN;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKM_EDDSA;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.security.SecureRandom;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Signer;
import org.wuhollow.core.crypto.SignerException;
import org.wuhollow.core.crypto.VerifyingKey;
import org.xipki.pkcs11.wrapper.AttributeVector;
import org.xipki.pkcs11.wrapper.KeyPairTemplate;
import org.xipki.pkcs11.wrapper.Mechanism;
import org.xipki.pkcs11.wrapper.PKCS11Exception;
import org.xipki.pkcs11.wrapper.Session;

/** An Ed25519 key in a PKCS #11 token. */
public final class Pkcs11Signer implements Signer {
  private static final ASN1ObjectIdentifier ED25519_CURVE = new ASN1ObjectIdentifier("1.3.101.112");
  private static final int ID_BYTES = 16;

  private final Pkcs11Uri uri;
  private final TokenSession token;
  private final VerifyingKey verifyingKey;

  // Guarded by token. A handle is valid only in the session that found it.
  private @Nullable Session handleSession;
  private long handle;

  private Pkcs11Signer(Pkcs11Uri uri, VerifyingKey verifyingKey) {
    this.uri = uri;
    this.token = TokenSession.getSession(uri);
    this.verifyingKey = verifyingKey;
  }

  /** Logs in and finds the key, so that a wrong PIN or URI fails here and not in a signature. */
  public static Pkcs11Signer openKey(Pkcs11Uri uri) throws IOException {
    var signer = new Pkcs11Signer(uri, readPublicKey(uri));
    var unused = signer.token.runCall(signer::getHandle);
    return signer;
  }

  /** Needs the device only if {@code uri} does not state the public key. */
  public static VerifyingKey readPublicKey(Pkcs11Uri uri) throws IOException {
    if (uri.findPublicKey().isPresent()) {
      return uri.findPublicKey().orElseThrow();
    }
    return TokenSession.getSession(uri)
        .runCall(
            session ->
                readPoint(
                    session, findKey(session, uri, AttributeVector.newPublicKey(CKK_EC_EDWARDS))));
  }

  /**
   * Generates a key that cannot leave the token, and returns its URI. Its label is the attribute
   * {@code object} of {@code tokenUri}, or else {@code defaultLabel}.
   */
  public static Pkcs11Uri generateKey(Pkcs11Uri tokenUri, String defaultLabel) throws IOException {
    if (tokenUri.findId().isPresent()) {
      throw new IllegalArgumentException("the PKCS #11 URI for a new key must have no id");
    }
    byte[] curve = ED25519_CURVE.getEncoded();
    return TokenSession.getSession(tokenUri)
        .runCall(
            session -> {
              byte[] id = new byte[ID_BYTES];
              new SecureRandom().nextBytes(id);
              KeyPairTemplate template =
                  new KeyPairTemplate(CKK_EC_EDWARDS)
                      .token(true)
                      .id(id)
                      .labels(tokenUri.findText("object").orElse(defaultLabel))
                      .signVerify(true);
              template.privateKey().private_(true).sensitive(true).extractable(false);
              template.publicKey().private_(false).ecParams(curve);
              long publicHandle =
                  session
                      .generateKeyPair(new Mechanism(CKM_EC_EDWARDS_KEY_PAIR_GEN), template)
                      .getPublicKey();
              return tokenUri.withKey(id, readPoint(session, publicHandle));
            });
  }

  @Override
  public VerifyingKey getVerifyingKey() {
    return verifyingKey;
  }

  @Override
  public byte[] signMessage(byte[] message) {
    byte[] signature;
    try {
      signature =
          token.runCall(
              session -> session.signSingle(new Mechanism(CKM_EDDSA), getHandle(session), message));
    } catch (IOException e) {
      throw new SignerException("cannot sign: " + e.getMessage());
    }
    byte[] publicKey = verifyingKey.getBytes().toByteArray();
    if (signature.length != VerifyingKey.SIGNATURE_BYTES
        || !Ed25519.verify(signature, 0, publicKey, 0, message, 0, message.length)) {
      throw new SignerException("the signature of " + uri + " does not match its public key");
    }
    return signature;
  }

  private long getHandle(Session session) throws PKCS11Exception, IOException {
    if (!session.equals(handleSession)) {
      handle = findKey(session, uri, AttributeVector.newPrivateKey(CKK_EC_EDWARDS));
      handleSession = session;
    }
    return handle;
  }

  private static long findKey(Session session, Pkcs11Uri uri, AttributeVector template)
      throws PKCS11Exception, IOException {
    uri.findId().ifPresent(template::id);
    uri.findText("object").ifPresent(template::label);
    long[] handles = session.findObjectsSingle(template, 2);
    if (handles.length != 1) {
      throw new IOException(
          handles.length == 0
              ? "it has no Ed25519 key with that id and object"
              : "several keys match; add the attribute id");
    }
    return handles[0];
  }

  private static VerifyingKey readPoint(Session session, long publicHandle) throws PKCS11Exception {
    return VerifyingKey.fromBytes(
        ByteString.copyFrom(session.getAttrValues(publicHandle, CKA_EC_POINT).ecPoint()));
  }
}

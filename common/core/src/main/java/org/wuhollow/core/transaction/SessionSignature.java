package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.crypto.VerifyingKey;

/**
 * A session key's one signature of a list of transaction IDs. The list consists of the <i>present
 * IDs</i>, which are those of the delegated transactions in the bundle or request in their order,
 * and of {@code omittedIds}.
 *
 * @param omittedIds strictly ascending by index
 */
public record SessionSignature(
    ByteString sessionKey, ByteString signature, List<OmittedId> omittedIds) {

  /** A signed ID whose transaction is absent, with its index in the signed list. */
  public record OmittedId(int index, Hash id) {}

  public static SessionSignature sign(SigningKey sessionKey, Hash networkId, List<Hash> ids) {
    Hasher hasher = new Hasher(HashDomain.SESSION_IDS);
    ids.forEach(hasher::update);
    return new SessionSignature(
        sessionKey.getVerifyingKey().getBytes(),
        sessionKey.sign(SignatureDomain.SESSION, networkId, hasher.finish()),
        List.of());
  }

  /** Returns this signature for a bundle or request that keeps only some of {@code presentIds}. */
  public SessionSignature retainIds(List<Hash> presentIds, Predicate<Hash> isRetained) {
    List<Hash> signedIds = listSignedIds(presentIds);
    List<OmittedId> omitted = new ArrayList<>();
    int next = 0;
    for (int i = 0; i < signedIds.size(); i++) {
      if (next < omittedIds.size() && omittedIds.get(next).index() == i) {
        omitted.add(omittedIds.get(next++));
      } else if (!isRetained.test(signedIds.get(i))) {
        omitted.add(new OmittedId(i, signedIds.get(i)));
      }
    }
    return new SessionSignature(sessionKey, signature, omitted);
  }

  /** Returns the payload of {@code signature}, which is in {@link SignatureDomain#SESSION}. */
  public Hash computeIdsDigest(List<Hash> presentIds) {
    Hasher hasher = new Hasher(HashDomain.SESSION_IDS);
    listSignedIds(presentIds).forEach(hasher::update);
    return hasher.finish();
  }

  /** Returns the digest that each endorsement covers. */
  public Hash computeSessionDigest(Hash idsDigest) {
    return new Hasher(HashDomain.SESSION)
        .update(sessionKey)
        .update(signature)
        .update(idsDigest)
        .finish();
  }

  /** Throws {@link MalformedDataException}. */
  public static SessionSignature decode(int presentCount, ByteString bytes) {
    ByteReader reader = new ByteReader(bytes);
    SessionSignature session =
        new SessionSignature(
            reader.readRaw(VerifyingKey.BYTES),
            reader.readRaw(VerifyingKey.SIGNATURE_BYTES),
            reader.readList(item -> new OmittedId(item.readInt(), Hash.decode(item))));
    reader.requireEnd();
    int previousIndex = -1;
    for (OmittedId omitted : session.omittedIds) {
      if (omitted.index <= previousIndex
          || omitted.index >= presentCount + session.omittedIds.size()) {
        throw new MalformedDataException(
            "index " + omitted.index + " of an omitted ID is out of order or out of range");
      }
      previousIndex = omitted.index;
    }
    return session;
  }

  public ByteString encode() {
    return new ByteWriter(128 + 40 * omittedIds.size())
        .writeRaw(sessionKey)
        .writeRaw(signature)
        .writeList(
            omittedIds, (omitted, writer) -> omitted.id.encode(writer.writeUvarint(omitted.index)))
        .toByteString();
  }

  private List<Hash> listSignedIds(List<Hash> presentIds) {
    List<Hash> ids = new ArrayList<>(presentIds.size() + omittedIds.size());
    Iterator<Hash> present = presentIds.iterator();
    for (OmittedId omitted : omittedIds) {
      while (ids.size() < omitted.index) {
        ids.add(present.next());
      }
      ids.add(omitted.id);
    }
    present.forEachRemaining(ids::add);
    return ids;
  }
}

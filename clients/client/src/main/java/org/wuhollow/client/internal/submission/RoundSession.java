package org.wuhollow.client.internal.submission;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.SessionSignature;

/** The session key's signature of a round's delegated proposals. */
record RoundSession(SessionSignature signature, List<Hash> signedIds, Hash digest) {
  static RoundSession sign(SigningKey sessionKey, Hash networkId, List<Hash> ids) {
    return create(SessionSignature.sign(sessionKey, networkId, ids), ids);
  }

  /** Returns null if no proposal is delegated. Throws {@link MalformedDataException}. */
  static @Nullable RoundSession decode(ByteString encoded, List<SaltedProposal> proposals) {
    List<Hash> ids = listDelegatedIds(proposals);
    if (ids.isEmpty()) {
      return null;
    }
    SessionSignature signature = SessionSignature.decode(ids.size(), encoded);
    if (!signature.omittedIds().isEmpty()) {
      throw new MalformedDataException("the session of a new round has omitted IDs");
    }
    return create(signature, ids);
  }

  static List<Hash> listDelegatedIds(List<SaltedProposal> proposals) {
    List<Hash> ids = new ArrayList<>(proposals.size());
    for (SaltedProposal proposal : proposals) {
      if (proposal.authorization().isDelegated()) {
        ids.add(proposal.transactionId());
      }
    }
    return ids;
  }

  private static RoundSession create(SessionSignature signature, List<Hash> ids) {
    return new RoundSession(
        signature, ids, signature.computeSessionDigest(signature.computeIdsDigest(ids)));
  }

  /** Returns the signature for a request or bundle of only {@code attempts}, in signing order. */
  SessionSignature retainAttempts(List<Attempt> attempts) {
    List<SessionSignature.OmittedId> omittedIds = new ArrayList<>(signedIds.size());
    int index = 0;
    for (Attempt attempt : attempts) {
      if (attempt.proposal.authorization().isDelegated()) {
        for (; !signedIds.get(index).equals(attempt.proposal.transactionId()); index++) {
          omittedIds.add(new SessionSignature.OmittedId(index, signedIds.get(index)));
        }
        index++;
      }
    }
    for (; index < signedIds.size(); index++) {
      omittedIds.add(new SessionSignature.OmittedId(index, signedIds.get(index)));
    }
    return new SessionSignature(signature.sessionKey(), signature.signature(), omittedIds);
  }
}

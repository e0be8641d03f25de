package org.wuhollow.client.submission;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.client.Outcome;

/** Receives each operation of an endorsement round exactly once, unless it has ended meanwhile. */
interface EndorsementListener {
  /** Discloses the salts of {@code attempts}, whose operations must all be open. */
  void submitBundle(ByteString bundle, List<Attempt> attempts, long configurationNumber);

  /** Runs {@code operations} again at once, in a round of their own. */
  void regroup(List<OpenOperation> operations);

  void retry(OpenOperation operation, RetryCause cause);

  void finish(OpenOperation operation, Outcome outcome);

  /** The operation waits for a silent organization, and must not keep others from admission. */
  void releaseCapacity(OpenOperation operation);
}

package org.wuhollow.orderer.rpc;

import com.google.protobuf.ByteString;
import org.wuhollow.protocol.SubmitResponse;

/** Answers a client's bundle. Called on the event loop. */
public interface BundleReceiver {
  SubmitResponse submitBundle(int organizationId, ByteString bundle);
}

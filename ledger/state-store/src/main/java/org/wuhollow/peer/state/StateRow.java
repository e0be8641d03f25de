package org.wuhollow.peer.state;

import com.google.protobuf.ByteString;

/** A present key and its entry, as a scan returns them. */
public record StateRow(ByteString stateKey, StateEntry entry) {}

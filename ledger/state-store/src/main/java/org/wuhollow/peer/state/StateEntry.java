package org.wuhollow.peer.state;

import com.google.protobuf.ByteString;
import org.wuhollow.core.config.OrganizationSet;

/** What the state holds for a present key. */
public record StateEntry(long version, OrganizationSet storedGuards, ByteString value) {}

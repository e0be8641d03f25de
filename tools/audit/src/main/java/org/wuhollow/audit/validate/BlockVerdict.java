package org.wuhollow.audit.validate;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.protocol.FlagSubject;

/** What a peer must store beside a block, in the form of {@code StoredBlock}. */
public record BlockVerdict(
    ByteString blockHash,
    ByteString flags,
    List<FlagSubject> flagSubjects,
    ByteString commitHash) {}

package org.wuhollow.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.wuhollow.protocol.Approval;
import org.wuhollow.protocol.ApprovalFile;

/** Stores one organization's signature of a genesis or of a configuration update. */
public final class ApprovalFiles {
  /** In a node's or organization's directory. It is among the keys because it is a trust anchor. */
  public static final String OWN_GENESIS_APPROVAL = "keys/genesis.approval";

  private static final int FORMAT_VERSION = 1;

  private ApprovalFiles() {}

  public static Approval readApproval(Path file) throws IOException {
    return decodeApproval(Files.readAllBytes(file), file.toString());
  }

  /** {@code sourceName} names {@code bytes} in error messages. */
  public static Approval decodeApproval(byte[] bytes, String sourceName) throws IOException {
    ApprovalFile contents;
    try {
      contents = ApprovalFile.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IOException(sourceName + " is not an approval: " + e.getMessage(), e);
    }
    if (contents.getFormatVersion() != FORMAT_VERSION) {
      throw new IOException(sourceName + " is not an approval of format_version " + FORMAT_VERSION);
    }
    return contents.getApproval();
  }

  public static void writeApproval(Path file, Approval approval) throws IOException {
    PublicFiles.writeFile(file, encodeApproval(approval));
  }

  public static byte[] encodeApproval(Approval approval) {
    return ApprovalFile.newBuilder()
        .setFormatVersion(FORMAT_VERSION)
        .setApproval(approval)
        .build()
        .toByteArray();
  }
}

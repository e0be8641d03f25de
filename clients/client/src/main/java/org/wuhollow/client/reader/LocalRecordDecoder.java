package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.wuhollow.contract.OrganizationNames;
import org.wuhollow.contract.RecordFormatter;
import org.wuhollow.contract.RecordType;
import org.wuhollow.contract.SecretReader;

/** Runs a formatter from the class path. */
record LocalRecordDecoder(RecordFormatter formatter, OrganizationNames names)
    implements RecordDecoder {
  private record RecordingReader(RevealedSecrets secrets, List<ByteString> requestedSecrets)
      implements SecretReader {
    @Override
    public OptionalLong findUnits(byte[] encrypted) {
      return secrets.findUnits(recordRequest(encrypted));
    }

    @Override
    public Optional<String> findText(byte[] encrypted) {
      return secrets.findText(recordRequest(encrypted));
    }

    private ByteString recordRequest(byte[] encrypted) {
      ByteString secret = ByteString.copyFrom(encrypted);
      requestedSecrets.add(secret);
      return secret;
    }
  }

  @Override
  public List<Result> decodeRecords(List<Request> requests, RevealedSecrets secrets) {
    return requests.stream().map(request -> decodeRecord(request, secrets)).toList();
  }

  @Override
  public List<RecordType> listRecordTypes() {
    return RecordType.checkTypes(formatter.listRecordTypes());
  }

  private Result decodeRecord(Request request, RevealedSecrets secrets) {
    ByteString value = request.value();
    if (value == null) {
      return new Result(formatter.formatDelta(request.key(), request.delta(), names), List.of());
    }
    var reader = new RecordingReader(secrets, new ArrayList<>());
    return new Result(
        formatter.formatValue(request.key(), value.toByteArray(), names, reader),
        reader.requestedSecrets());
  }
}

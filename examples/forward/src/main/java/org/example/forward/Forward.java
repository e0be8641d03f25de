package org.example.forward;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.wuhollow.contract.ContractRejection;

/**
 * The record of a forward.
 *
 * @param goods the arguments of {@link ForwardContract#GOODS}, in that order
 * @param price encrypted for the seller and the buyer
 * @param serial the delivered receipt, or empty
 */
@SuppressWarnings("ArrayRecordComponent")
record Forward(Status status, List<String> goods, byte[] price, long deliverByMs, String serial) {
  enum Status {
    OFFERED,
    AGREED,
    DELIVERED,
    SETTLED
  }

  Forward withStatus(Status newStatus, String newSerial) {
    return new Forward(newStatus, goods, price, deliverByMs, newSerial);
  }

  byte[] encode() {
    var bytes = new ByteArrayOutputStream();
    try (var output = new DataOutputStream(bytes)) {
      output.writeUTF(status.name());
      for (String value : goods) {
        output.writeUTF(value);
      }
      output.writeLong(deliverByMs);
      output.writeUTF(serial);
      output.write(price);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static Forward decode(byte[] value) {
    try (var input = new DataInputStream(new ByteArrayInputStream(value))) {
      Status status = Status.valueOf(input.readUTF());
      List<String> goods = new ArrayList<>();
      while (goods.size() < ForwardContract.GOODS.size()) {
        goods.add(input.readUTF());
      }
      long deliverByMs = input.readLong();
      String serial = input.readUTF();
      return new Forward(status, goods, input.readAllBytes(), deliverByMs, serial);
    } catch (IOException | IllegalArgumentException e) {
      throw new ContractRejection("the record of the forward is malformed");
    }
  }
}

package org.wuhollow.cli.command;

import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.Operation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "invoke", description = "Submits one operation and waits for its outcome.")
final class InvokeCommand extends SubmittingCommand {
  @Mixin private CallOptions call = new CallOptions();

  @Override
  Operation createOperation(ClientIdentity identity) {
    return Operation.of(identity, call.contract, call.function, call.parseArguments())
        .withMinHeight(call.minHeight);
  }
}

package org.wuhollow.cli.command;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.wuhollow.client.ApprovalRequest;
import org.wuhollow.client.Approvals;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "approval",
    description = "Lists and decides the operations that wait for a second identity.",
    subcommands = {
      ApprovalCommand.ListCommand.class,
      ApprovalCommand.ShowCommand.class,
      ApprovalCommand.ApproveCommand.class,
      ApprovalCommand.DeclineCommand.class
    })
final class ApprovalCommand {
  /** Opens a client for the selected identity. */
  @SuppressWarnings("NullAway.Init") // Picocli injects the fields.
  abstract static class Subcommand implements Callable<Integer> {
    @Mixin ClientOptions clientOptions;
    @Mixin IdentityOption signer;
    @Mixin Output output;

    @Override
    public Integer call() throws IOException {
      ClientIdentity identity = clientOptions.loadIdentity(signer.identity);
      try (LedgerClient client = clientOptions.openClient()) {
        return runCommand(client, identity);
      }
    }

    abstract int runCommand(LedgerClient client, ClientIdentity identity) throws IOException;
  }

  /** Decides the request that the command line names. */
  @SuppressWarnings("NullAway.Init") // Picocli injects the fields.
  abstract static class DecisionCommand extends SettlingCommand {
    @Parameters(paramLabel = "ID", description = "ID of the approval request.")
    private String id;

    @Override
    public Integer call() throws IOException {
      ClientIdentity identity = clientOptions.loadIdentity(signer.identity);
      Duration timeout = signer.getTimeout();
      try (LedgerClient client = openClient()) {
        ApprovalRequest request;
        try {
          request = new Approvals(client, identity).getRequest(id, 0, timeout).join();
        } catch (CompletionException e) {
          return new OutcomePrinter(output, "").printFailedRead(e);
        }
        return decideRequest(client, identity, request);
      }
    }

    abstract int decideRequest(
        LedgerClient client, ClientIdentity identity, ApprovalRequest request) throws IOException;
  }

  @Command(name = "list", description = "Lists the pending requests, oldest first.")
  static final class ListCommand extends Subcommand {
    @Override
    int runCommand(LedgerClient client, ClientIdentity identity) throws IOException {
      List<ApprovalRequest> requests = new Approvals(client, identity).listPendingRequests().join();
      output.printResult(
          Map.of("approvals", requests.stream().map(ApprovalCommand::describeRequest).toList()),
          formatRequests(requests));
      return ExitCodes.SUCCESS;
    }
  }

  @Command(name = "show", description = "Shows a request and its status.")
  @SuppressWarnings("NullAway.Init") // Picocli injects the fields.
  static final class ShowCommand extends Subcommand {
    @Parameters(paramLabel = "ID", description = "ID of the approval request.")
    private String id;

    @Override
    int runCommand(LedgerClient client, ClientIdentity identity) throws IOException {
      ApprovalRequest request = new Approvals(client, identity).getRequest(id).join();
      output.printResult(describeRequest(request), formatRequests(List.of(request)));
      return ExitCodes.SUCCESS;
    }
  }

  @Command(
      name = "approve",
      description = "Executes a request's operation as this identity. It is safe to repeat.")
  static final class ApproveCommand extends DecisionCommand {
    @Override
    int decideRequest(LedgerClient client, ClientIdentity identity, ApprovalRequest request)
        throws IOException {
      Operation approval = request.createApproval(identity).withTimeout(signer.getTimeout());
      return new OutcomePrinter(output, approval).printOutcome(client.submit(approval).join());
    }
  }

  @Command(
      name = "decline",
      description = "Cancels a request's reference. Exits with 1 if an approval came first.")
  static final class DeclineCommand extends DecisionCommand {
    @Override
    int decideRequest(LedgerClient client, ClientIdentity identity, ApprovalRequest request)
        throws IOException {
      var printer = new OutcomePrinter(output, request.reference());
      try {
        return printer.printCancellation(
            new Approvals(client, identity)
                .declineRequest(request, signer.getTimeout(), AttemptListener.NONE)
                .join());
      } catch (CompletionException e) {
        return printer.printFailedRead(e);
      }
    }
  }

  private static ObjectNode describeRequest(ApprovalRequest request) {
    ObjectNode json =
        Output.JSON
            .createObjectNode()
            .put("id", request.id())
            .put("status", formatStatus(request))
            .put("requester", request.requester())
            .put("reference", request.reference())
            .put("amount", request.amount().toPlainString())
            .put("expires", request.expires().toString())
            .put("is_atomic", request.isAtomic())
            .put("decided_by", request.decidedBy());
    ArrayNode calls = json.putArray("calls");
    for (Operation.Part part : request.parts()) {
      calls
          .addObject()
          .put("contract", part.contract())
          .put("function", part.function())
          .put("is_permit", part.isPermit())
          .putPOJO("arguments", new TreeMap<>(part.arguments()));
    }
    return json;
  }

  private static String formatRequests(List<ApprovalRequest> requests) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("ID", "STATUS", "REQUESTER", "REFERENCE", "AMOUNT", "EXPIRES", "OPERATIONS"));
    for (ApprovalRequest request : requests) {
      rows.add(
          List.of(
              request.id(),
              formatStatus(request),
              request.requester(),
              Output.JSON.valueToTree(request.reference()).toString(),
              request.amount().toPlainString(),
              request.expires().toString(),
              request.parts().stream()
                  .map(ApprovalCommand::formatPart)
                  .collect(Collectors.joining("; "))));
    }
    return Output.formatTable(rows);
  }

  /** Quotes the values, so that a requester's memo cannot pose as another argument or row. */
  private static String formatPart(Operation.Part part) {
    return "%s%s.%s %s"
        .formatted(
            part.isPermit() ? "permit " : "",
            part.contract(),
            part.function(),
            Output.JSON.valueToTree(new TreeMap<>(part.arguments())));
  }

  private static String formatStatus(ApprovalRequest request) {
    return request.status().name().toLowerCase(Locale.ROOT);
  }
}

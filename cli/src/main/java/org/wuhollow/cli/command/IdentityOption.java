package org.wuhollow.cli.command;

import org.wuhollow.client.ClientIdentity;
import picocli.CommandLine.Option;

/** The identity as which a command signs or reads. */
class IdentityOption {
  @Option(
      names = "--identity",
      paramLabel = "NAME",
      description = "Identity to act as (default: ${DEFAULT-VALUE}).")
  String identity = ClientIdentity.ADMIN_NAME;
}

package org.wuhollow.cli.command;

import picocli.CommandLine.Command;

@Command(
    name = "identity",
    description = "Manages an organization's client identities, with its admin key.",
    subcommands = {
      IdentityEnrollCommand.class,
      IdentityRevokeCommand.class,
      IdentityListCommand.class
    })
final class IdentityCommand {}

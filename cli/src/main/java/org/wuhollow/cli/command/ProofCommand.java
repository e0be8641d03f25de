package org.wuhollow.cli.command;

import picocli.CommandLine.Command;

@Command(
    name = "proof",
    description = "Exports and verifies proofs for outsiders.",
    subcommands = {ProofExportCommand.class, ProofVerifyCommand.class})
final class ProofCommand {}

package org.wuhollow.cli.command;

import java.util.concurrent.Callable;

/**
 * A subcommand in another module, which {@link java.util.ServiceLoader} finds on the class path.
 */
public interface ExtensionCommand extends Callable<Integer> {}

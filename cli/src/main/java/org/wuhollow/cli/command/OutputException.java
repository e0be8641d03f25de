package org.wuhollow.cli.command;

import java.io.IOException;

/** A command has done its work, but cannot print the result. */
final class OutputException extends IOException {
  private static final long serialVersionUID = 1;

  OutputException() {
    super("cannot write to standard output; check the free space or the reader of the pipe");
  }
}

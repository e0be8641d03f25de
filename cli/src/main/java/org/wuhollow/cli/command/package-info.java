/** One class per command. Results go to standard output, progress and errors to standard error. */
package org.wuhollow.cli.command;

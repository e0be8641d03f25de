/** Configures the logs of commands and nodes. */
package org.wuhollow.cli.logging;

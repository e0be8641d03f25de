/** The entry point and process-wide setup of the {@code wuhollow} command. */
package org.wuhollow.cli;

/** Has the JIT compiler compile an idle node's code before its first load. */
package org.wuhollow.cli.warmup;

/** Time and threads, behind an interface so that tests can simulate both. */
package org.wuhollow.client.internal.runtime;

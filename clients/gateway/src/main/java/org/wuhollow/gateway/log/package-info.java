/** The access log: who called what, and with which outcome. */
package org.wuhollow.gateway.log;

/** Routing, strict parsing of requests, JSON responses and problem details. */
package org.wuhollow.gateway.http;

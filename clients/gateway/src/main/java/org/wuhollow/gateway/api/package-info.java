/** The routes of the API, their JSON documents, and the OpenAPI document. */
package org.wuhollow.gateway.api;

/** The path of an operation: admission, endorsement, ordering, status and retry. */
package org.wuhollow.client.internal.submission;

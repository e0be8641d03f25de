/** The rules of docs/reference/validity.md, applied to one transaction at a time. */
package org.wuhollow.audit.validate;

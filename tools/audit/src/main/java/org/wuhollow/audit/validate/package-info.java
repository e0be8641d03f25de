/** The rules of docs/validity.md, applied to one transaction at a time. */
package org.wuhollow.audit.validate;

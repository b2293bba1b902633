/**
 * COPY's text, CSV and binary formats, read and written as PostgreSQL does.
 *
 * <p>A reader takes its input in pieces that may be cut anywhere, looks at each byte a fixed number of times, and holds
 * one record at most. Beyond what PostgreSQL accepts, it skips a byte-order mark and empty rows and lets LF and CRLF mix,
 * since none of these has a second meaning. Nothing here is thread-safe, but an object may move between threads.
 */
@NullMarked
package io.freshet.gateway.copy;

import org.jspecify.annotations.NullMarked;

/**
 * A PostgreSQL source's replicated log. Its leader is fed what logical decoding says; every voter turns that into the
 * entries of a built-in source, with whole old and new rows, so that the same replicas can serve them.
 *
 * <p>The log up to its head is always a prefix of one timeline's history. All of this runs on the group's loop, and
 * knows nothing of JDBC or threads.
 */
@NullMarked
package io.freshet.connect.capture.log;

import org.jspecify.annotations.NullMarked;

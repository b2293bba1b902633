/**
 * A followed source's replicated log. Its leader is fed the upstream's changes and chunks; every voter turns those into the
 * entries of a built-in source, with whole old and new rows, so that the same replicas can serve them.
 *
 * <p>The log up to its head is always a prefix of one timeline's history. All of this runs on the group's loop.
 */
@NullMarked
package io.freshet.capture.log;

import org.jspecify.annotations.NullMarked;

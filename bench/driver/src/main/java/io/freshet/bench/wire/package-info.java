/**
 * A small non-blocking client of the PostgreSQL protocol, because a thread for each of 12,000 subscribers would cost more than the cluster that it measures.
 *
 * <p>It shares no code with the gateway. A connection or pool belongs to one event loop, which makes every call on it and gets every callback.
 */
@NullMarked
package io.freshet.bench.wire;

import org.jspecify.annotations.NullMarked;

/** Freshness, write outages and resources, all timed on the checker's monotonic clock. Everything is thread-safe. */
@NullMarked
package io.freshet.checker.measure;

import org.jspecify.annotations.NullMarked;

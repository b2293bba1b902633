/**
 * Freshness, latency and cost, as the client sees them.
 *
 * <p>Every time is read from {@link io.freshet.bench.measure.Clock}. A {@link io.freshet.bench.measure.ViewFreshness} belongs to the loop of its view's subscribers; the rest may be used from any thread.
 */
@NullMarked
package io.freshet.bench.measure;

import org.jspecify.annotations.NullMarked;

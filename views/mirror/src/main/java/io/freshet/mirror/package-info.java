/**
 * A gateway's copy of the views that its clients use, and the reads and subscriptions served from it.
 *
 * <p>The types in this package may be used from any thread. All state behind them belongs to the mirror's own loop.
 */
@NullMarked
package io.freshet.mirror;

import org.jspecify.annotations.NullMarked;

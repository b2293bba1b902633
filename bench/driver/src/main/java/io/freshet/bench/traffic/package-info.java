/**
 * Lumen's mix of commits, with no I/O and no clock.
 *
 * <p>A commit is applied to the driver's own rows when it is made, and its rows are locked until it is acknowledged.
 * So no two commits in flight touch one row, each commit knows the whole rows that it leaves behind, and the caller
 * must go on sending a commit until it has committed. A commit that depends on another is made only when that one is
 * acknowledged. {@link io.freshet.bench.traffic.Traffic} is the only way in, and may be called from any thread.
 */
@NullMarked
package io.freshet.bench.traffic;

import org.jspecify.annotations.NullMarked;

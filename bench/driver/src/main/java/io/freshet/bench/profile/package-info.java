/**
 * Where a run's time goes: what each role's threads did and waited for, as Linux counts it, and when each node finished each stage.
 *
 * <p>{@link io.freshet.bench.profile.Profile} may be called from any thread. It reads {@code /proc} on a thread of its own, to which the rest belongs.
 */
@NullMarked
package io.freshet.bench.profile;

import org.jspecify.annotations.NullMarked;

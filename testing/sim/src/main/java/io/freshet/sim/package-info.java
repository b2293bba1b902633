/**
 * A whole cluster in one thread, on a simulated clock, network and disk. Start at {@link io.freshet.sim.Simulation}.
 *
 * <p>Every choice comes from one seed, so a run repeats exactly as long as the code under test takes nothing from outside
 * its Env. Production code never depends on this package.
 */
@NullMarked
package io.freshet.sim;

import org.jspecify.annotations.NullMarked;

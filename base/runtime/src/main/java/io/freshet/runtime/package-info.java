/**
 * What a node may use of the outside world: time, randomness, threads, network and disk.
 *
 * <p>Protocol code gets all of them from an {@link io.freshet.runtime.Env}, so the same code runs on real machines and,
 * repeatably, in the simulator. Each Env is one thread, and state belongs to the Env that created it.
 */
@NullMarked
package io.freshet.runtime;

import org.jspecify.annotations.NullMarked;

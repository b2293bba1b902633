/**
 * Feeds damaged input to the parsers that Freshet wrote itself. {@link io.freshet.e2e.fuzz.FuzzTest} mutates valid
 * samples from a fixed seed, and {@code scripts/fuzz} runs the same targets under Jazzer, guided by coverage.
 */
@NullMarked
package io.freshet.e2e.fuzz;

import org.jspecify.annotations.NullMarked;

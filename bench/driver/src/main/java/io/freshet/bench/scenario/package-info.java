/**
 * What happens to the cluster while Lumen's load runs.
 *
 * <p>A scenario is a script on the benchmark's main thread. It acts only through {@link io.freshet.bench.scenario.Cluster}, as an operator would, and leaves every node running and every fault ended.
 */
@NullMarked
package io.freshet.bench.scenario;

import org.jspecify.annotations.NullMarked;

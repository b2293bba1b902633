/**
 * The Lumen workload as a benchmark and as a demo. Both are clients of a cluster, and know nothing of its insides.
 *
 * <p>{@code data} and {@code traffic} decide what is written, {@code drive} sends it over {@code wire}, {@code measure} times it, {@code verify} checks the answers, and {@code scenario} injects the faults.
 */
@NullMarked
package io.freshet.bench;

import org.jspecify.annotations.NullMarked;

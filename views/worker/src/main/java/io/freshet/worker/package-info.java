/**
 * Workers compute the key ranges of runs. Each range has a loop of its own, and goes round the refresh cycle: the gate reads a step's changes from replicas, its slices compute and exchange on the process's pool, and range 0 gathers the output and has it applied. Nothing here is durable: a range that loses a peer or its place in a log fails, and the controller builds another run.
 */
@NullMarked
package io.freshet.worker;

import org.jspecify.annotations.NullMarked;

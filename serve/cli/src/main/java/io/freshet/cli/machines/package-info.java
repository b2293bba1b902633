/**
 * A cluster on many machines: where its nodes go, the agent that runs each machine's, and changes to a running cluster.
 *
 * <p>Only the controller's log says who the members are. Commands propose changes to it, and agents follow it.
 * Everything here blocks, and runs on a command's own thread.
 */
@NullMarked
package io.freshet.cli.machines;

import org.jspecify.annotations.NullMarked;

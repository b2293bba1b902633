/**
 * The Env of a real process: Netty loops, TCP links and files. Start at {@link io.freshet.runtime.real.NodeProcess}.
 *
 * <p>A node listens on one port. One extra loop accepts connections, checks that each proves the secret, answers the
 * admin protocol, and hands every other link to the loop that serves its protocol.
 */
@NullMarked
package io.freshet.runtime.real;

import org.jspecify.annotations.NullMarked;

/**
 * Typed messages between nodes, and calls with timeouts on top of them.
 *
 * <p>A link is ordered and reliable until it closes. A paused or cut-off peer does not close its links: it falls silent.
 * Everything here is used on the loop that created it, and no callback runs inside the call that registered it.
 */
@NullMarked
package io.freshet.runtime.net;

import org.jspecify.annotations.NullMarked;

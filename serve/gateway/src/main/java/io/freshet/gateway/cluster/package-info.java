/**
 * The rest of the cluster, as one of a gateway's loops reaches it.
 *
 * <p>Each loop has its own links to the sources, so a commit never changes threads inside the gateway. The controller's
 * client and the mirror are shared by all loops.
 */
@NullMarked
package io.freshet.gateway.cluster;

import org.jspecify.annotations.NullMarked;

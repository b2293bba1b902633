/**
 * Keys, certificates and the cluster's TLS settings, for links between nodes and for gateways' clients. Everything here
 * is immutable, and none of it is loaded by a cluster that stays on loopback.
 */
@NullMarked
package io.freshet.runtime.tls;

import org.jspecify.annotations.NullMarked;

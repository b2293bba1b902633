/** Clients' sockets: accepting them onto the gateway's loops, and writing to them without outrunning them. */
@NullMarked
package io.freshet.gateway.net;

import org.jspecify.annotations.NullMarked;

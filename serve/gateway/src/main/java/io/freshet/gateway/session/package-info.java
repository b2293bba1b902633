/**
 * A SQL client's session, from its startup message to its last.
 *
 * <p>A session lives on one loop at a time, and handles one message at a time, in order, as PostgreSQL does. It takes the next only
 * while its client's socket has room, and stops reading when too many are waiting. {@code Handshake} lets a client in,
 * {@code Connection} feeds messages to {@code SimpleProtocol} and {@code ExtendedProtocol}, and those run statements
 * through {@code StatementRunner}.
 */
@NullMarked
package io.freshet.gateway.session;

import org.jspecify.annotations.NullMarked;

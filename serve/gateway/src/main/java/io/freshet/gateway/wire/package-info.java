/**
 * Version 3.0 of PostgreSQL's frontend/backend protocol, as bytes: {@link io.freshet.gateway.wire.FrontendDecoder}
 * turns a socket's input into messages and {@link io.freshet.gateway.wire.Backend} writes the answers.
 *
 * <p>Nothing here knows what a message means. No input makes the decoder hold more than one message of the stated
 * maximum size. A decoder belongs to its channel's loop.
 */
@NullMarked
package io.freshet.gateway.wire;

import org.jspecify.annotations.NullMarked;

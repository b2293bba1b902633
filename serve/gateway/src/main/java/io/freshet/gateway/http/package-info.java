/**
 * The HTTP interface: reads and server-sent events of views, the console and the metrics.
 *
 * <p>A connection stays on one loop and answers its requests in order. Bodies are streamed, and only as fast as the
 * client reads them. Everything but {@code /healthz} needs a user's password.
 */
@NullMarked
package io.freshet.gateway.http;

import org.jspecify.annotations.NullMarked;

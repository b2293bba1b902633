/**
 * Subscriptions, between the mirror and a client's socket.
 *
 * <p>An update is pulled only while the socket takes more, so a slow reader costs no memory here and later gets merged
 * frontiers. Subscribers that share a view, a filter and a format share each update's bytes. Everything here belongs to
 * the client's loop.
 */
@NullMarked
package io.freshet.gateway.subscribe;

import org.jspecify.annotations.NullMarked;

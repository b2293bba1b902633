/**
 * The gateway: where clients reach Freshet, over PostgreSQL's protocol and HTTP.
 *
 * <p>A gateway keeps nothing that can't be rebuilt. Its connections are spread over a few loops, and each stays on its
 * own: its messages, its transaction and its links to the sources never change threads.
 */
@NullMarked
package io.freshet.gateway;

import org.jspecify.annotations.NullMarked;

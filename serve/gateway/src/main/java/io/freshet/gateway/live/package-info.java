/**
 * Live queries: pages of a view that are kept up to date, whose filters may depend on other views and tables.
 *
 * <p>Each distinct query is one {@code Series}, whatever number of clients watch it. A client's {@code Board} picks a real moment, and takes
 * from each series its answer at exactly that moment. The client is sent the difference from the answers that it has.
 *
 * <p>All of this belongs to one loop. Only pages, which never change, pass to the clients' loops.
 */
@NullMarked
package io.freshet.gateway.live;

import org.jspecify.annotations.NullMarked;

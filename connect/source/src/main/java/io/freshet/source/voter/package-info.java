/**
 * A source's voter, and what it does while it is the primary. All of it runs on the node's loop.
 *
 * <p>The primary runs transactions one after another against tables that already hold the changes of every proposed
 * transaction. So it says nothing, not even an error or a row count, until all that it may have seen can be
 * acknowledged, and if it loses the lead it undoes what was not committed.
 */
@NullMarked
package io.freshet.source.voter;

import org.jspecify.annotations.NullMarked;

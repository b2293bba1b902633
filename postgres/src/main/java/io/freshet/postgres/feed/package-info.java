/**
 * What the leader of a PostgreSQL source's log does: it watches the servers, chooses one, takes a snapshot if the log
 * can't be continued, and then feeds it changes. Nothing here is remembered across a failure: each try starts from the
 * log and from what the servers say. It blocks, so it has threads of its own, and reaches the loop only through {@link
 * io.freshet.postgres.feed.LogWriter}.
 */
@NullMarked
package io.freshet.postgres.feed;

import org.jspecify.annotations.NullMarked;

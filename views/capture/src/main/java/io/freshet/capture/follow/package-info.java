/**
 * What the leader of a followed source's log decides: when to try again, what to log and in which order, which chunks to read,
 * and when a table may be shown. Observations come in and commands go out, all on the log's loop, so the simulator runs it.
 * Nothing here is remembered across a failure: each try starts from the log.
 */
@NullMarked
package io.freshet.capture.follow;

import org.jspecify.annotations.NullMarked;

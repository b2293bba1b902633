/**
 * From PostgreSQL's bytes to the log's edits: the messages of {@code pgoutput}, and the rows of a snapshot. Values come
 * as text and are parsed here, once. Each object belongs to one thread, but for the {@link
 * io.freshet.postgres.decode.Outbox}, which is between two.
 */
@NullMarked
package io.freshet.postgres.decode;

import org.jspecify.annotations.NullMarked;

/**
 * A session's transactions.
 *
 * <p>Writes are queued until something needs their results, so a pipeline of writes and its commit reach the source as
 * one call, which can't conflict. Their replies are then spliced into the output where they belong, which is why
 * nothing may be flushed while a write is queued. DDL is collected, and committed at the controller as one batch.
 * Everything here belongs to the session's loop.
 */
@NullMarked
package io.freshet.gateway.transaction;

import org.jspecify.annotations.NullMarked;

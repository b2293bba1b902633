/**
 * What capture's commands do on a source's servers: it watches them, chooses one, proves its history, describes its tables and
 * reads its stream. Nothing here is remembered across a failure: each connection starts from the log and from what the servers
 * say. It blocks, so it has threads of its own, and it never writes the log.
 */
@NullMarked
package io.freshet.postgres.feed;

import org.jspecify.annotations.NullMarked;

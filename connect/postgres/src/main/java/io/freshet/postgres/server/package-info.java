/**
 * What Freshet asks of PostgreSQL's servers: sessions, the slot, the hold, and the published tables. Every call blocks,
 * so none may be made on a loop. A password is in the clear only while a session is being opened.
 */
@NullMarked
package io.freshet.postgres.server;

import org.jspecify.annotations.NullMarked;

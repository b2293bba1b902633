/**
 * A PostgreSQL table as a sink's target. Each transaction begins by updating the table's row of {@code freshet_progress}, on condition
 * that the row is as this connection left it. Names are quoted, and values travel only as parameters or COPY data.
 */
@NullMarked
package io.freshet.sinks.postgres;

import org.jspecify.annotations.NullMarked;

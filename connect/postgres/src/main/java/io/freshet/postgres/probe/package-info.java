/**
 * A PostgreSQL primary's part in finding moments. It runs in the controller, because every hop between the two readings
 * makes them less likely to agree, and a hold longer. The probe belongs to the controller's loop; only {@link
 * io.freshet.postgres.probe.JdbcLine} has a thread.
 */
@NullMarked
package io.freshet.postgres.probe;

import org.jspecify.annotations.NullMarked;

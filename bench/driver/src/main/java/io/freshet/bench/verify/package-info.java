/**
 * Right answers: what clients were shown, against DuckDB's recomputation at the same frontier.
 *
 * <p>DuckDB is fed only from the driver's own record of what it loaded and committed, so a commit that the cluster lost or doubled shows as a wrong row. Everything here may be called from any thread.
 */
@NullMarked
package io.freshet.bench.verify;

import org.jspecify.annotations.NullMarked;

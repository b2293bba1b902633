/**
 * Lumen's clients: the first load, the writers, the subscribers and the readers.
 *
 * <p>Writers and readers are open loop: a request is due when the schedule says so, whatever became of the earlier ones, and is timed from then. Timed work runs on event loops and never blocks them. Set-up and checks use JDBC on other threads.
 */
@NullMarked
package io.freshet.bench.drive;

import org.jspecify.annotations.NullMarked;

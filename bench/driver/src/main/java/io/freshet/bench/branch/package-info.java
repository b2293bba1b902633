/**
 * Branches: processes on other machines that hold some of a driver's subscribers, where one machine can't carry all their packets.
 *
 * <p>The driver sends each the time of every acknowledgement. A branch notes when a frontier arrives by its own clock, and times it once
 * it has the acknowledgements up to then. So the line's delay is in no figure, and the clocks' error only ever lengthens a wait.
 */
@NullMarked
package io.freshet.bench.branch;

import org.jspecify.annotations.NullMarked;

/** The faults, and the limits that hold during each. They are played one at a time, on the main thread. */
@NullMarked
package io.freshet.checker.fault;

import org.jspecify.annotations.NullMarked;

/**
 * Trials: kinds of request that the standing clients never send, each with its own tables and its own faults. They are
 * played while those clients run on, and all that they send and get goes into the same record.
 */
@NullMarked
package io.freshet.checker.trial;

import org.jspecify.annotations.NullMarked;

/**
 * The roll of nodes, by which a gateway knows how all of them are without talking to them.
 *
 * <p>Each node sends its {@link io.freshet.runtime.roll.Vitals} to one of the controller's voters, once a second, and a
 * reader merges what the voters have heard. The roll is only for operators: it is not replicated, and no decision rests
 * on it. Each class runs on the loop that it is given.
 */
@NullMarked
package io.freshet.runtime.roll;

import org.jspecify.annotations.NullMarked;

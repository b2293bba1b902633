/**
 * Places the voters and replicas of a machine that doesn't come back on others.
 *
 * <p>It only changes their addresses in the membership. A new voter starts empty and catches up before it votes, and its fellows refuse
 * the old one, so a wrong guess here costs a copy and never an answer. Everything runs on the loop that it is given.
 */
@NullMarked
package io.freshet.controller.healing;

import org.jspecify.annotations.NullMarked;

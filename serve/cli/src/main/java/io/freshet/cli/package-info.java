/**
 * The {@code freshet} command. {@code command} parses arguments, {@code cluster} runs a cluster's processes on this machine, {@code status} asks them how they are, and {@code node} is what each of them runs.
 */
@NullMarked
package io.freshet.cli;

import org.jspecify.annotations.NullMarked;

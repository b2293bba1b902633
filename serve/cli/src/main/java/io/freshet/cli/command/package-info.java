/**
 * One class for each command. They parse and print, and leave the work to other packages. A command that fails writes one line to standard error and exits with 1, or with 2 if its arguments make no sense.
 */
@NullMarked
package io.freshet.cli.command;

import org.jspecify.annotations.NullMarked;

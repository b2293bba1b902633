/** Turns records into rows. It touches no broker, and a record that it can't read becomes a row of the table of errors. */
@NullMarked
package io.freshet.kafka.decode;

import org.jspecify.annotations.NullMarked;

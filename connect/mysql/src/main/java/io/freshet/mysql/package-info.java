/** MySQL databases as sources. {@code journal/mysql-source.md} has the design. */
@NullMarked
package io.freshet.mysql;

import org.jspecify.annotations.NullMarked;

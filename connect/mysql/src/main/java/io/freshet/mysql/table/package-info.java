/** A database's tables as Freshet defines them, and their values. A query and the log give each the same encoding. */
@NullMarked
package io.freshet.mysql.table;

import org.jspecify.annotations.NullMarked;

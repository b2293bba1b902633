/** Sessions with MySQL servers, and what those say of themselves. All of it blocks. */
@NullMarked
package io.freshet.mysql.server;

import org.jspecify.annotations.NullMarked;

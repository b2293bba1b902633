/**
 * Statements as they were written, before any name is looked up. Names are already folded to lower case unless they
 * were quoted. Everything here is immutable.
 */
@NullMarked
package io.freshet.sql.ast;

import org.jspecify.annotations.NullMarked;

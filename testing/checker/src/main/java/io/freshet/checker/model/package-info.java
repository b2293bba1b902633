/** The checker's own tables, transactions and views, as immutable values. */
@NullMarked
package io.freshet.checker.model;

import org.jspecify.annotations.NullMarked;

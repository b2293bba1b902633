/** Runs JSON paths over documents. */
@NullMarked
package io.freshet.expr.jsonpath;

import org.jspecify.annotations.NullMarked;

/**
 * What collations do to text: its order, its letters and their cases. Nothing here asks the operating system, so all
 * nodes agree. Everything is immutable once made, and any thread may use it.
 */
@NullMarked
package io.freshet.expr.locale;

import org.jspecify.annotations.NullMarked;

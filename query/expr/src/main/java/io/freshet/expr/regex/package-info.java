/**
 * PostgreSQL's regular expressions. No library for Java has its rules for which match is taken and how the groups divide
 * it. A {@link io.freshet.expr.regex.Regex} may be shared by threads; a match may not.
 */
@NullMarked
package io.freshet.expr.regex;

import org.jspecify.annotations.NullMarked;

/**
 * PostgreSQL's grammar: a lexer and recursive-descent parsers that share one cursor over the tokens. Malformed text is
 * 42601, valid PostgreSQL that Freshet lacks is 0A000, and nesting past the limit is 54001, so that no later pass can
 * overflow its stack. A parser serves one text on one thread.
 */
@NullMarked
package io.freshet.sql.syntax;

import org.jspecify.annotations.NullMarked;

/**
 * Types, single values and scalar expressions: immutable records with structural equality, which {@code Codec} can
 * encode and any thread can share. The sub-packages give them PostgreSQL's meaning.
 */
@NullMarked
package io.freshet.expr;

import org.jspecify.annotations.NullMarked;

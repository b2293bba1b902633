/**
 * The catalog: the definitions of sources, views, sinks and roles, and the rules by which they change.
 *
 * <p>A catalog is immutable, and a change gives the next one. Its entries are records that {@code Codec} can encode, with structural
 * equality.
 */
@NullMarked
package io.freshet.catalog;

import org.jspecify.annotations.NullMarked;

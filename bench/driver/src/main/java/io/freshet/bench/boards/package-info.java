/** Times many live queries of one view, five to a connection, and checks their answers against a model. */
@NullMarked
package io.freshet.bench.boards;

import org.jspecify.annotations.NullMarked;

/** Chooses the servers, proves their history, reads chunks and answers capture, on threads of its own. */
@NullMarked
package io.freshet.mysql.feed;

import org.jspecify.annotations.NullMarked;

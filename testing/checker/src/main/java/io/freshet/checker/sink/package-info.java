/** Sinks of the checker's views, the servers that they write to, and the clients of those servers that report to the judge. */
@NullMarked
package io.freshet.checker.sink;

import org.jspecify.annotations.NullMarked;

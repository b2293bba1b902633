/**
 * The console's data. Its page is among the resources, and {@code gateway.http} serves both.
 *
 * <p>Everything is made from an {@link io.freshet.gateway.monitor.Overview}, so it holds only what the user may see.
 * The console knows no workload: a demo brings its own boards and drills as an {@link
 * io.freshet.gateway.console.Exhibit}. Any thread may use these classes.
 */
@NullMarked
package io.freshet.gateway.console;

import org.jspecify.annotations.NullMarked;

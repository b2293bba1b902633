/** Outside programs and folders for tests. Safe on any thread. */
@NullMarked
package io.freshet.testkit;

import org.jspecify.annotations.NullMarked;

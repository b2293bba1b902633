/** The cluster as its operator controls it: the freshet command, signals, and the nodes' folders. */
@NullMarked
package io.freshet.checker.cluster;

import org.jspecify.annotations.NullMarked;

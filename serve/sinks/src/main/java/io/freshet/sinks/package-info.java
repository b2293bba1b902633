/** The real targets of sinks. They block, so the simulator has a model in their place. */
@NullMarked
package io.freshet.sinks;

import org.jspecify.annotations.NullMarked;

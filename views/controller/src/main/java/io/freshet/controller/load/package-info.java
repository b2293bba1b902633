/**
 * What key ranges and runs cost, as their workers measure it. Placement acts on it, and gateways show it. These are plain values, and affect no answer.
 */
@NullMarked
package io.freshet.controller.load;

import org.jspecify.annotations.NullMarked;

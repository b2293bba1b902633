/** Positions of trucks, sent to a Kafka topic at a steady rate and watched through two views. */
@NullMarked
package io.freshet.bench.events;

import org.jspecify.annotations.NullMarked;

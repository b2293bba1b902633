/**
 * A Kafka topic as a sink's target. Each topic has one transactional id, and a progress topic that every transaction writes to.
 *
 * <p>Kafka fences in the order in which producers initialise, which a stale holder may do last. So a claim initialises first, then
 * reads the progress, and gives up if that names a higher holder.
 */
@NullMarked
package io.freshet.sinks.kafka;

import org.jspecify.annotations.NullMarked;

/** The connector of Kafka clusters. {@link io.freshet.kafka.KafkaConnector} is all that the rest of Freshet knows of it. */
@NullMarked
package io.freshet.kafka;

import org.jspecify.annotations.NullMarked;

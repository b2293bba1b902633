/** How sources and sinks reach brokers and registries, and log in. Any thread may use it, and its calls block. */
@NullMarked
package io.freshet.kafka.access;

import org.jspecify.annotations.NullMarked;

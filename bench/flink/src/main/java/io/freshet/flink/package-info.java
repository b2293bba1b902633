/**
 * Replays what {@code freshet bench} recorded into Flink SQL, in one process, and checks the views that it ends with.
 *
 * <p>Flink is spared everything but computing: its input is already decoded in memory, its sinks only add up a
 * checksum, and it takes no checkpoints. Sources and sinks reach the driver through static fields.
 */
package io.freshet.flink;

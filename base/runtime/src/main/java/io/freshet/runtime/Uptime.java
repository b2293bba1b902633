package io.freshet.runtime;

/**
 * How long a machine has been up, by a clock that nobody sets. It outlives a process, and counts a suspension.
 *
 * @param boot differs after each start of the machine, and has no spaces
 */
public record Uptime(String boot, long micros) {}
